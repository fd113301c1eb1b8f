catena_add_component(gateway_process DEPENDS catena_metrics catena_nbd catena_node catena_nvme
                                             PkgConfig::systemd Threads::Threads)
