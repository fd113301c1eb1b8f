catena_add_subdirectories(*)
