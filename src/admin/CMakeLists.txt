catena_add_component(admin DEPENDS catena_command catena_config catena_etcd catena_metrics catena_node catena_recovery
                     nlohmann_json::nlohmann_json)
