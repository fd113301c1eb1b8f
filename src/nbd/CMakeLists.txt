catena_add_component(nbd DEPENDS catena_gateway OpenSSL::SSL TEST_DEPENDS catena_sim_runtime)
