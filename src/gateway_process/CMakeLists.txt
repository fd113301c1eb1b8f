catena_add_component(gateway_process REAL_TIME_TESTS
                     DEPENDS catena_metrics catena_nbd catena_node catena_nvme
                                             PkgConfig::systemd Threads::Threads)
