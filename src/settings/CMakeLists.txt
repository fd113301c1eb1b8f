catena_add_component(settings DEPENDS catena_base tomlplusplus::tomlplusplus)
