find_package(Boost 1.81 REQUIRED)
catena_add_component(http DEPENDS catena_base Boost::headers OpenSSL::SSL Threads::Threads
                     TEST_DEPENDS catena_deploy)
# Boost.Beast is the only user of Boost, and this keeps its templates out of the debug information.
target_compile_options(catena_http PRIVATE -g0)
