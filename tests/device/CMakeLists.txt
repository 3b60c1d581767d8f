rackpool_add_test_program(device_test rackpool_device)

# device_mutant_test has the defect that the variable RACKPOOL_MUTANT names. Its objects take
# precedence over those in the libraries.
if(NOT RACKPOOL_SANITIZER)
  set(sources controller.cc failure_detector.cc lineage_check.cc map_planner.cc store_key.cc
              witnesses.cc)
  list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/src/services/device/)
  add_executable(device_mutant_test device_health_test.cc lineage_test.cc restored_store_test.cc
                                    ${sources})
  target_include_directories(device_mutant_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(device_mutant_test PRIVATE
                         -include ${PROJECT_SOURCE_DIR}/tests/mutants/environment_mutants.h)
  target_link_libraries(device_mutant_test PRIVATE $<TARGET_PROPERTY:device_test,LINK_LIBRARIES>)

  function(add_device_mutant_test mutant test)
    add_test(NAME DeviceMutant.${mutant}
             COMMAND env RACKPOOL_MUTANT=${mutant} sh -c "\"$0\" \"$1\" | grep '1 FAILED TEST'"
                     $<TARGET_FILE:device_mutant_test> --gtest_filter=${test})
    set_tests_properties(DeviceMutant.${mutant} PROPERTIES LABELS device_test TIMEOUT 600)
  endfunction()
  add_device_mutant_test(order_maps_by_version LineageTest.ForkWithoutALostShard*)
  add_device_mutant_test(seed_without_branch LineageTest.ForkWithoutALostShard*)
  add_device_mutant_test(accept_loss_of_own_replica LineageTest.ForkOfAStoppedPool*)
  add_device_mutant_test(act_without_confirmed_identity LineageTest.DuplicateThatNoDevice*)
  add_device_mutant_test(trust_disputed_process LineageTest.DuplicateThatOneDevice*)
  add_device_mutant_test(seed_without_memory_of_members StoreSeedTest.ErasedMember*)
  add_device_mutant_test(adopt_without_second_reader SharedClusterTest.RestoreBesideASilent*)
  add_device_mutant_test(ignore_previous_pool SharedClusterTest.EmptyRetired*)
  add_device_mutant_test(propose_without_witnesses RestoredStoreTest.TwoSilent*)
  add_device_mutant_test(accept_any_witness RestoredStoreTest.SilentHeadAndSpare*)
  add_device_mutant_test(exclude_without_version_margin RestoredStoreTest.ReturningProposer*)
  add_device_mutant_test(ignore_proposed_versions RestoredStoreTest.ReturningReader*)
  add_device_mutant_test(share_store_key SharedClusterTest.SecondRack*)
endif()
