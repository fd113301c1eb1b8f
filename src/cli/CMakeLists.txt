find_package(ZLIB REQUIRED)
find_package(zstd REQUIRED)
catena_add_component(cli DEPENDS catena_deploy catena_gateway_process catena_storage_process
                                 ZLIB::ZLIB zstd::libzstd_shared)
target_compile_definitions(catena_cli PRIVATE CATENA_SANITIZER="${CATENA_SANITIZER}")

add_executable(catena catena_main.cc)
target_link_libraries(catena PRIVATE catena_cli catena_bench catena_drill)
