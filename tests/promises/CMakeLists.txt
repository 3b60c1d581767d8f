# Each promise, tested through the public API with real processes, on both transports.

rackpool_add_test_program(promise_tests rackpool_torture)
add_dependencies(promise_tests rackpool_pool)
