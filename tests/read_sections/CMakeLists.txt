# The program replaces malloc, as the sanitizers do.
if(NOT RACKPOOL_SANITIZER)
  rackpool_add_test_program(read_section_test rackpool_pool_process)
endif()
