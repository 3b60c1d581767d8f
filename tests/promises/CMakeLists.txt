# Each promise, tested through the public API with real processes, on every transport.

rackpool_add_test_program(promise_tests rackpool_torture)
add_dependencies(promise_tests rackpool_pool)
# It measures a process's memory and maps 4 TiB, and a sanitizer's shadow memory prevents both.
if(RACKPOOL_SANITIZER)
  set_source_files_properties(scale_test.cc PROPERTIES HEADER_FILE_ONLY ON)
endif()
