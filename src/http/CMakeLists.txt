find_package(Boost 1.81 REQUIRED)
catena_add_component(http REAL_TIME_TESTS
                     DEPENDS catena_base Boost::headers OpenSSL::SSL Threads::Threads
                     TEST_DEPENDS catena_deploy)
