catena_add_component(nbd DEPENDS catena_gateway OpenSSL::SSL)
