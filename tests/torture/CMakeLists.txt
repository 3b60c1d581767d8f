if(TARGET rackpool_torture)
  rackpool_add_test_program(torture_tests rackpool_torture)
endif()
