pkg_check_modules(urcu REQUIRED IMPORTED_TARGET liburcu-qsbr liburcu-cds)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(index_load ${sources})
target_include_directories(index_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(index_load PRIVATE rackpool_replay PkgConfig::urcu)
