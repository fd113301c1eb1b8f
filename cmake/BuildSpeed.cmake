# With paths relative to the source directory, several checkouts share one cache.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                CCACHE_SLOPPINESS=pch_defines,time_macros ccache)
add_link_options(-fuse-ld=mold)

# catena_add_precompiled_header(NAME HEADERS header... DEPENDS target...)
#
# Only headers of libraries belong in it, so that no change to the project invalidates it.
function(catena_add_precompiled_header name)
  cmake_parse_arguments(PARSE_ARGV 1 PRECOMPILED "" "" "HEADERS;DEPENDS")
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${CMAKE_CURRENT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PUBLIC ${PRECOMPILED_DEPENDS})
  target_precompile_headers(${name} PRIVATE ${PRECOMPILED_HEADERS})
endfunction()

set(common_headers
    <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory> <random> <ranges> <set>
    <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
    <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h> <fmt/format.h>
    <google/protobuf/message.h> <google/protobuf/repeated_field.h> <spdlog/spdlog.h>)
catena_add_precompiled_header(library_headers HEADERS ${common_headers} DEPENDS spdlog::spdlog)
if(CATENA_BUILD_TESTS)
  catena_add_precompiled_header(test_headers HEADERS ${common_headers} <gmock/gmock.h>
                                DEPENDS spdlog::spdlog GTest::gmock)
endif()
