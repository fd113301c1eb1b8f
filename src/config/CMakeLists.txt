catena_add_component(config DEPENDS catena_recovery catena_wire spdlog::spdlog absl::btree
                                    absl::flat_hash_map absl::node_hash_map absl::strings
                     TEST_DEPENDS catena_sim_cluster)
