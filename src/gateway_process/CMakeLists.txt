catena_add_component(gateway_process DEPENDS catena_nbd catena_node Threads::Threads)
