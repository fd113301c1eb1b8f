catena_add_component(nbd DEPENDS catena_front_end OpenSSL::SSL TEST_DEPENDS catena_sim_runtime)
