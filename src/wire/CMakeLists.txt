catena_add_component(wire DEPENDS catena_io protobuf::libprotobuf)
