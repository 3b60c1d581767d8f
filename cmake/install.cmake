# The shared library, the install rules and the Debian package (`cpack` in the build directory).

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(summary "One page cache and one index for a rack, in a non-coherent memory pool")
set(packaging ${PROJECT_SOURCE_DIR}/packaging)

# The library installs a signal handler, so dlclose must not unmap it.
add_library(rackpool_shared SHARED $<TARGET_OBJECTS:rackpool_core_objects>)
target_link_libraries(rackpool_shared PRIVATE rackpool_core)
target_include_directories(rackpool_shared INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_options(
  rackpool_shared PRIVATE LINKER:--version-script=${packaging}/librackpool.map LINKER:-z,nodelete
  LINKER:-Bsymbolic-functions)
set_target_properties(
  rackpool_shared
  PROPERTIES OUTPUT_NAME rackpool
             EXPORT_NAME rackpool
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
             LINK_DEPENDS ${packaging}/librackpool.map)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME main)
set(cmake_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rackpool)
set(pkgconfig_directory ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
file(RELATIVE_PATH prefix_from_pkgconfig /prefix/${pkgconfig_directory} /prefix)
configure_file(${packaging}/rackpool.pc.in rackpool.pc @ONLY)
write_basic_package_version_file(rackpool-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS rackpool_shared EXPORT rackpool-targets)
install(EXPORT rackpool-targets NAMESPACE rackpool:: DESTINATION ${cmake_directory})
install(DIRECTORY include/rackpool TYPE INCLUDE)
install(FILES ${packaging}/rackpool-config.cmake ${PROJECT_BINARY_DIR}/rackpool-config-version.cmake
        DESTINATION ${cmake_directory})
install(FILES ${PROJECT_BINARY_DIR}/rackpool.pc DESTINATION ${pkgconfig_directory})

if(NOT RACKPOOL_BUILD_TOOLS)
  return()
endif()

# The programs find each other in their own directory.
install(TARGETS rackpool_cli rackpool_pool rackpool-device rackpool-node rackpool-mount-keeper
                rackpool-optimize rackpool-testing)
install(PROGRAMS ${packaging}/kubernetes/rackpool-node-taint.sh TYPE BIN RENAME rackpool-node-taint)
install(FILES ${packaging}/completion.bash
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions RENAME rackpool)
install(FILES ${packaging}/rackpool.toml ${packaging}/chart/files/alerts.yml
              ${packaging}/chart/files/dashboard.json ${packaging}/chart/files/node-taint-rbac.yml
              ${packaging}/chart/files/pull-policy.yml
        DESTINATION ${CMAKE_INSTALL_DATADIR}/rackpool)
install(FILES CHANGELOG.md TYPE DOC)
install(DIRECTORY docs/ TYPE DOC)
install(DIRECTORY examples TYPE DOC USE_SOURCE_PERMISSIONS FILES_MATCHING REGEX "\\.(cc|h|py)$")

# These lie outside the install prefix, so only the Debian package has them.
install(DIRECTORY ${packaging}/systemd/ DESTINATION /lib/systemd/system COMPONENT system
        EXCLUDE_FROM_ALL)
install(FILES ${packaging}/rackpool.toml DESTINATION /etc/rackpool COMPONENT system EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_COMPONENTS_ALL main system)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_PACKAGE_CONTACT RackPool)
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY ${summary})
set(CPACK_PACKAGE_DESCRIPTION
    "Starts containers on any node of a rack from images that are held once in a shared pool.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, fuse3, runc")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "bash-completion, curl, libexpected-dev")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "containerd, etcd-server")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging}/conffiles ${packaging}/postinst
                                       ${packaging}/prerm)
include(CPack)
