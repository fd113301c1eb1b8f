catena_add_component(etcd DEPENDS catena_http catena_io catena_settings nlohmann_json::nlohmann_json
                     absl::random_random TEST_DEPENDS catena_deploy)
