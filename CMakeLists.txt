cmake_minimum_required(VERSION 3.25)
project(catena VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(CATENA_BUILD_TESTS "Build the unit tests, the simulator and the fuzzers" ON)
set(CATENA_SANITIZER "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-mpopcnt)  # The store's allocator counts bits for every block.
endif()
if(CATENA_SANITIZER)
  add_compile_options(-fsanitize=${CATENA_SANITIZER} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${CATENA_SANITIZER})
endif()
if(CATENA_SANITIZER STREQUAL thread)
  # The macro adds members to Protobuf's maps, which Debian's library lacks. libstdc++ needs its own.
  add_compile_options(-U__SANITIZE_THREAD__ -D_GLIBCXX_TSAN=1)
endif()

include(cmake/Dependencies.cmake)
include(cmake/BuildSpeed.cmake)
include(cmake/Components.cmake)

catena_add_subdirectories(src/*)
if(CATENA_BUILD_TESTS)
  catena_add_subdirectories(sim tests/*)
endif()
catena_add_subdirectories(packaging)
