rackpool_add_test_program(migration_tests rackpool_core)
add_dependencies(migration_tests rackpool_pool)
target_compile_definitions(
  migration_tests PRIVATE FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures"
                          POOL_PROGRAM="$<TARGET_FILE:rackpool_pool>")
