catena_add_component(store DEPENDS catena_io OpenSSL::Crypto TEST_DEPENDS catena_store_testing catena_sim_runtime)
if(CATENA_BUILD_TESTS)
  add_subdirectory(testing)
endif()
