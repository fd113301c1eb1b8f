catena_add_component(store DEPENDS catena_io)
