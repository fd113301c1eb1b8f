catena_add_component(settings DEPENDS catena_io tomlplusplus::tomlplusplus)
