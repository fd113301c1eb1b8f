catena_add_component(io REAL_TIME_TESTS
                     DEPENDS catena_base absl::node_hash_map OpenSSL::SSL PkgConfig::uring
                     Threads::Threads)
