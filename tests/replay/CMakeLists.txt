pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
rackpool_add_test_program(replay_test rackpool_replay PkgConfig::zstd)
