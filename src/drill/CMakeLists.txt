find_package(ZLIB REQUIRED)
catena_add_component(drill DEPENDS catena_bench catena_deploy catena_store nlohmann_json::nlohmann_json
                                   ZLIB::ZLIB)
