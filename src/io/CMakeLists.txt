catena_add_component(io DEPENDS catena_base absl::node_hash_map OpenSSL::SSL PkgConfig::uring
                     Threads::Threads)
