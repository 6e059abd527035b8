# What `cmake --install` adds to the programs, and the Debian package that CPack builds.

include(GNUInstallDirs)
set(documentation_directory ${CMAKE_INSTALL_DATADIR}/doc/keylease)
# The documents' relative links need their targets at the paths of the source tree.
install(DIRECTORY docs examples include journal proto schema DESTINATION ${documentation_directory}
  PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION ${documentation_directory})
install(DIRECTORY bench/scenarios bench/suites DESTINATION ${documentation_directory}/bench)
file(GLOB benchmark_scripts bench/*.py)
install(FILES ${benchmark_scripts} DESTINATION ${documentation_directory}/bench)
install(FILES deploy/alerts.yml deploy/topology.json DESTINATION ${documentation_directory}/deploy)
install(FILES src/scheduler/tuning.h DESTINATION ${documentation_directory}/src/scheduler)
install(FILES tests/README.md DESTINATION ${documentation_directory}/tests)
install(FILES tests/faults/README.md DESTINATION ${documentation_directory}/tests/faults)
install(FILES LICENSE DESTINATION ${documentation_directory} RENAME copyright)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Keylease authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Multi-tenant cluster for CKKS circuits on encrypted records")
set(CPACK_PACKAGE_DESCRIPTION "Contains the server keyleased, the tools keylease and keylease-bench, and the C++ client library.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4.23), libjemalloc2")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/triggers)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
