catena_add_component(sim_runtime DEPENDS catena_io)
target_include_directories(catena_sim_runtime PUBLIC ${PROJECT_SOURCE_DIR})
