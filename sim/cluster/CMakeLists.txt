catena_add_component(sim_cluster DEPENDS catena_sim_checks catena_gateway catena_storage
                     catena_store_testing)
