# Each *_fuzzer.cc is a libFuzzer target. To run them, configure with
#   -DCMAKE_CXX_COMPILER=clang++-19 -DCATENA_SANITIZER=address,undefined,fuzzer-no-link
# and build the target `fuzzers`. Other builds only check that they compile.
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cc)
add_custom_target(fuzzers)
foreach(source IN LISTS fuzzer_sources)
  get_filename_component(fuzzer ${source} NAME_WE)
  if(CATENA_SANITIZER MATCHES fuzzer-no-link)
    add_executable(${fuzzer} ${source})
    target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${fuzzer} OBJECT ${source})
  endif()
  foreach(component io nbd nvme gateway storage store store_testing)
    target_link_libraries(${fuzzer} PRIVATE $<TARGET_NAME_IF_EXISTS:catena_${component}>)
  endforeach()
  add_dependencies(fuzzers ${fuzzer})
endforeach()
