catena_add_component(config DEPENDS catena_wire spdlog::spdlog absl::btree absl::flat_hash_map)
