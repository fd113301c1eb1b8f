find_package(zstd REQUIRED)
catena_add_component(etcd REAL_TIME_TESTS
                     DEPENDS catena_config catena_http catena_io catena_settings
                     nlohmann_json::nlohmann_json
                     absl::flat_hash_map absl::random_random protobuf::libprotobuf
                     zstd::libzstd_shared
                     TEST_DEPENDS catena_deploy)
