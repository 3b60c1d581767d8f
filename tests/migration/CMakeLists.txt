rackpool_add_test_program(migration_tests rackpool_core)
target_compile_definitions(migration_tests PRIVATE
                           FIXTURE_ARCHIVE="${CMAKE_CURRENT_SOURCE_DIR}/fixtures/format-2.tar.xz")
