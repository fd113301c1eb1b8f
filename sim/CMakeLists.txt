catena_add_subdirectories(*)

add_test(NAME spin_model COMMAND ${PROJECT_SOURCE_DIR}/spec/check.py)
