catena_add_component(storage DEPENDS catena_chain catena_health TEST_DEPENDS catena_storage_testing)
if(CATENA_BUILD_TESTS)
  add_subdirectory(testing)
endif()
