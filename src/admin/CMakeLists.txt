catena_add_component(admin DEPENDS catena_command catena_config catena_etcd catena_metrics catena_node catena_recovery
                     nlohmann_json::nlohmann_json TEST_DEPENDS catena_deploy)

file(READ dashboard/index.html DASHBOARD_HTML)
file(READ dashboard/dashboard.css DASHBOARD_CSS)
file(READ dashboard/dashboard.js DASHBOARD_JS)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/index.html
             dashboard/dashboard.css dashboard/dashboard.js)
configure_file(dashboard_files.h.in ${PROJECT_BINARY_DIR}/generated/admin/dashboard_files.h @ONLY)
