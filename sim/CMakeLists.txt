catena_add_subdirectories(*)

add_test(NAME spin_model COMMAND ${PROJECT_SOURCE_DIR}/spec/check.py)
add_test(NAME mutations_match_source COMMAND ${PROJECT_SOURCE_DIR}/sim/mutations/check.py --match-only)
