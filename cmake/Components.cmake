# Adds every directory that matches one of the patterns and has a CMakeLists.txt.
function(catena_add_subdirectories)
  foreach(pattern IN LISTS ARGN)
    file(GLOB list_files CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list_file IN LISTS list_files)
      get_filename_component(directory ${list_file} DIRECTORY)
      add_subdirectory(${directory})
    endforeach()
  endforeach()
endfunction()

# catena_add_component(NAME [REAL_TIME_TESTS] [SUBDIRECTORIES directory...] [DEPENDS target...]
#                      [TEST_DEPENDS target...])
#
# Builds the *.cc and *.proto files of the current directory and of SUBDIRECTORIES as the library
# catena_NAME, and their *_test.cc files as the test program NAME_test. Files named *_main.cc belong
# to neither.
#
# With REAL_TIME_TESTS the test program runs in a session of its own. Linux shares the processors
# equally among sessions, so all of ctest would otherwise get the share of one node of a system test.
function(catena_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 COMPONENT "REAL_TIME_TESTS" ""
                        "SUBDIRECTORIES;DEPENDS;TEST_DEPENDS")
  list(TRANSFORM COMPONENT_SUBDIRECTORIES APPEND /* OUTPUT_VARIABLE patterns)
  file(GLOB files LIST_DIRECTORIES false CONFIGURE_DEPENDS * ${patterns})
  set(sources ${files})
  set(test_sources ${files})
  set(schemas ${files})
  list(FILTER sources INCLUDE REGEX "\\.(cc|h)$")
  list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER schemas INCLUDE REGEX "\\.proto$")

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(schema IN LISTS schemas)
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    set(outputs ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h)
    add_custom_command(
      OUTPUT ${outputs}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory}
              ${schema}
      DEPENDS ${schemas})
    list(APPEND generated_sources ${outputs})
  endforeach()
  # A target of its own keeps protoc from waiting for the libraries in DEPENDS.
  add_custom_target(${name}_schemas DEPENDS ${generated_sources})

  add_library(catena_${name} STATIC ${sources} ${generated_sources})
  add_dependencies(catena_${name} ${name}_schemas)
  set_target_properties(catena_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(catena_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(catena_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(catena_${name} PUBLIC ${COMPONENT_DEPENDS})
  target_precompile_headers(catena_${name} REUSE_FROM library_headers)

  if(CATENA_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
    target_link_libraries(${name}_test PRIVATE catena_${name} ${COMPONENT_TEST_DEPENDS}
                                               GTest::gmock GTest::gtest_main)
    target_precompile_headers(${name}_test REUSE_FROM test_headers)
    if(COMPONENT_REAL_TIME_TESTS)
      set(launcher setsid --wait)
    endif()
    add_test(NAME ${name}_test COMMAND ${launcher} $<TARGET_FILE:${name}_test>)
  endif()
endfunction()
