add_executable(config_overload overload_main.cc)
target_link_libraries(config_overload PRIVATE catena_admin catena_bench catena_node CLI11::CLI11)
add_executable(config_commit commit_main.cc)
target_link_libraries(config_commit PRIVATE catena_admin catena_bench catena_deploy CLI11::CLI11)

add_executable(config_storm storm_main.cc model_zone.cc)
target_link_libraries(config_storm PRIVATE catena_config CLI11::CLI11)
add_test(NAME config_storm COMMAND config_storm --servers 30 --cut-off 9 --volumes 300
                                   --min-excluded-replicas 1)
set_tests_properties(config_storm PROPERTIES PASS_REGULAR_EXPRESSION "^[1-9][0-9]* volumes resumed"
                                             TIMEOUT 120)

add_executable(config_status status_main.cc)
target_link_libraries(config_status PRIVATE catena_nbd catena_sim_cluster GTest::gtest)
