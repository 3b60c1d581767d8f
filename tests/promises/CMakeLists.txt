# Each promise, tested through the public API with real processes, on both transports.

if(TARGET rackpool_torture)
  rackpool_add_test_program(promise_tests rackpool_torture)
  add_dependencies(promise_tests rackpool_pool)
endif()
