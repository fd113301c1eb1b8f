catena_add_component(deploy REAL_TIME_TESTS
                     DEPENDS catena_admin catena_io catena_recovery catena_store OpenSSL::Crypto)
