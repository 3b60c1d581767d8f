rackpool_add_test_program(simulator_tests rackpool_simulator)
target_sources(simulator_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests/fabric/contract_suite.cc)
