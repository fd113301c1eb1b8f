find_package(ZLIB REQUIRED)
catena_add_component(store DEPENDS catena_io OpenSSL::Crypto ZLIB::ZLIB
                           TEST_DEPENDS catena_store_testing)
if(CATENA_BUILD_TESTS)
  target_compile_definitions(
    store_test PRIVATE CATENA_FORMAT1_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/testing/format1")
  add_subdirectory(bench)
  add_subdirectory(testing)
endif()
