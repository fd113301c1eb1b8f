catena_add_component(bench REAL_TIME_TESTS
                     DEPENDS catena_admin catena_nvme nlohmann_json::nlohmann_json)
