catena_add_component(io DEPENDS catena_base absl::node_hash_map OpenSSL::SSL PkgConfig::uring
                     Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  find_library(IPSEC_MB_LIBRARY libIPSec_MB.a REQUIRED)
  target_link_libraries(catena_io PRIVATE ${IPSEC_MB_LIBRARY})
endif()
