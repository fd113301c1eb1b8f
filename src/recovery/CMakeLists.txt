catena_add_component(recovery DEPENDS catena_wire absl::node_hash_map)
if(CATENA_BUILD_TESTS)
  add_subdirectory(simulation)
endif()
