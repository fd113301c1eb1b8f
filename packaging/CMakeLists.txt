include(GNUInstallDirs)

install(TARGETS catena)
install(PROGRAMS unmount-nvme.sh TYPE BIN RENAME catena-unmount-nvme)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system PATTERN sysusers.conf EXCLUDE)
install(FILES systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME catena.conf)
install(FILES completion/catena.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        RENAME catena)
install(DIRECTORY apparmor examples prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/catena
        USE_SOURCE_PERMISSIONS)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/cinder-driver/catena_cinder
        DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${PROJECT_SOURCE_DIR}/README.md TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Catena maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Chain-replicated network block store for virtual machines")
set(CPACK_PACKAGE_DESCRIPTION
    "Storage servers, NBD gateways, the config service and the operator's commands.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "etcd-server, libmimalloc2.0 | libmimalloc3, qemu-utils, systemd-standalone-sysusers | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
