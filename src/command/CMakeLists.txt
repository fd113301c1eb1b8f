catena_add_component(command DEPENDS catena_settings CLI11::CLI11)
