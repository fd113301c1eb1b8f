catena_add_component(admin REAL_TIME_TESTS
                     DEPENDS catena_command catena_config catena_etcd catena_metrics catena_node
                     catena_recovery nlohmann_json::nlohmann_json TEST_DEPENDS catena_deploy)

file(READ dashboard/index.html DASHBOARD_HTML)
file(READ dashboard/dashboard.css DASHBOARD_CSS)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/index.html
             dashboard/dashboard.css)
# The scripts are served as one, in this order.
foreach(name format chart connection status tables main)
  file(READ dashboard/${name}.js script)
  string(APPEND DASHBOARD_JS "${script}\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/${name}.js)
endforeach()
configure_file(dashboard_files.h.in ${PROJECT_BINARY_DIR}/generated/admin/dashboard_files.h @ONLY)
