find_library(PROMETHEUS_CORE_LIBRARY prometheus-cpp-core REQUIRED)
catena_add_component(metrics DEPENDS catena_http catena_io ${PROMETHEUS_CORE_LIBRARY})
