catena_add_component(io DEPENDS catena_base)
