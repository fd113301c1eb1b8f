catena_add_component(deploy DEPENDS catena_admin catena_io catena_recovery catena_store OpenSSL::Crypto)
