# The native back end's own code on simulated hosts; see docs/fabric.md.

# It runs on one system thread, so the thread sanitizer has nothing to find.
if(RACKPOOL_SANITIZER MATCHES thread)
  return()
endif()

find_package(CLI11 REQUIRED)

add_executable(rackpool-native-simulator device_checker.cc main.cc native_rack.cc node_workload.cc
                                         unattended_hosts.cc)
target_link_libraries(rackpool-native-simulator PRIVATE rackpool_simulator CLI11::CLI11)

function(add_native_simulator_test name)
  add_test(NAME simulator.native.${name} COMMAND rackpool-native-simulator --jobs 1 ${ARGN})
  set_tests_properties(simulator.native.${name} PROPERTIES LABELS simulator TIMEOUT 1800)
endfunction()

if(RACKPOOL_SANITIZER)
  add_native_simulator_test(seeds --seed-count 300)
  return()
endif()
add_native_simulator_test(seeds --seed-count 3000)
# Contention for host records made polls outlast the lease.
foreach(seed 1789 1866807)
  add_native_simulator_test(regression_seed.${seed} --first-seed ${seed} --seed-count 1)
endforeach()

# One test for each row of mutants.md: | `mutant` | defect | promise | checker |
set(mutant_table ${CMAKE_CURRENT_SOURCE_DIR}/mutants.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${mutant_table})
set(row_pattern "^\\| `([a-z_]+)` \\|[^|]+\\| P[^|]+\\| `([a-z_]+)` \\|$")
file(STRINGS ${mutant_table} rows REGEX ${row_pattern})
foreach(row IN LISTS rows)
  string(REGEX MATCH ${row_pattern} row "${row}")
  add_native_simulator_test(mutant.${CMAKE_MATCH_1} --mutant ${CMAKE_MATCH_1}
                            --expect ${CMAKE_MATCH_2} --seed-count 20000)
endforeach()
