catena_add_component(io DEPENDS catena_base OpenSSL::SSL PkgConfig::uring Threads::Threads)
