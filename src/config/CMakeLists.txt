catena_add_component(config
                     SUBDIRECTORIES api catalog chains common gateways liveness metadata rebuild
                                    snapshots status
                     DEPENDS catena_change catena_recovery catena_wire spdlog::spdlog absl::btree
                             absl::flat_hash_map absl::node_hash_map absl::strings
                     TEST_DEPENDS catena_sim_cluster)
if(CATENA_BUILD_TESTS)
  add_subdirectory(benchmark)
  add_test(NAME config_layers COMMAND ${PROJECT_SOURCE_DIR}/scripts/check_config_layers.py)
endif()
