catena_add_component(recovery DEPENDS catena_wire absl::node_hash_map)
