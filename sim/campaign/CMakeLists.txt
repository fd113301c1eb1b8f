catena_add_component(sim_campaign DEPENDS catena_sim_cluster)

add_executable(catena_simulator simulator_main.cc)
set_target_properties(catena_simulator PROPERTIES OUTPUT_NAME catena_sim)
target_link_libraries(catena_simulator PRIVATE catena_sim_campaign CLI11::CLI11)
add_test(NAME simulator_seeds COMMAND catena_simulator --first 1 --count 3000 --jobs 6)
set_tests_properties(simulator_seeds PROPERTIES PROCESSORS 6)
