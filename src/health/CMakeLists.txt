catena_add_component(health DEPENDS catena_wire absl::btree TEST_DEPENDS catena_sim_runtime)
