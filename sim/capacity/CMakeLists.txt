catena_add_component(sim_capacity DEPENDS catena_sim_cluster)

add_executable(catena_capacity_sim capacity_main.cc)
target_link_libraries(catena_capacity_sim PRIVATE catena_sim_capacity CLI11::CLI11)

add_executable(catena_rejoin_cost rejoin_cost_main.cc)
target_link_libraries(catena_rejoin_cost PRIVATE catena_sim_capacity CLI11::CLI11)

add_executable(catena_storm_sim storm_main.cc)
target_link_libraries(catena_storm_sim PRIVATE catena_sim_capacity CLI11::CLI11)
