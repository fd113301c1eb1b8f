catena_add_component(store DEPENDS catena_io TEST_DEPENDS catena_store_testing)
if(CATENA_BUILD_TESTS)
  add_subdirectory(testing)
endif()
