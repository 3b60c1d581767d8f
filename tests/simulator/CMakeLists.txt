# The deterministic simulator; see README.md.

# It runs on one system thread, so the thread sanitizer has nothing to find.
if(RACKPOOL_SANITIZER MATCHES thread)
  return()
endif()

find_package(Boost REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS engine/*.cc checkers/*.cc devices/*.cc rack/*.cc)
add_library(rackpool_simulator OBJECT ${sources} campaign.cc coverage.cc crash_points.cc run.cc)
target_include_directories(rackpool_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rackpool_simulator PUBLIC rackpool_core_simulation Boost::context)

add_executable(rackpool-simulator main.cc)
target_link_libraries(rackpool-simulator PRIVATE rackpool_simulator CLI11::CLI11)

add_subdirectory(tests)

function(add_simulator_test name)
  add_test(NAME simulator.${name} COMMAND rackpool-simulator --jobs 1 ${ARGN})
  set_tests_properties(simulator.${name} PROPERTIES LABELS simulator TIMEOUT 1800)
endfunction()

function(add_divided_simulator_test name part_count)
  math(EXPR last_index "${part_count} - 1")
  foreach(index RANGE ${last_index})
    add_simulator_test(${name}.${index} --part-count ${part_count} --part-index ${index} ${ARGN})
  endforeach()
endfunction()

# Sanitizers make a seed several times slower.
set(shard_options --seed-count 1200 --require-coverage)
set(schedule_count 3)
if(RACKPOOL_SANITIZER)
  set(shard_options --seed-count 300)
  set(schedule_count 1)
endif()
foreach(first_seed 0 1200 2400 3600)
  add_simulator_test(seeds.${first_seed} --first-seed ${first_seed} ${shard_options})
endforeach()
set(device_options --seed-count 400 --require-coverage)
if(RACKPOOL_SANITIZER)
  set(device_options --seed-count 30)
endif()
add_simulator_test(seeds.devices --features devices ${device_options})
# Damage excuses `corrupt` results and the Inspector's problems.
if(NOT RACKPOOL_SANITIZER)
  add_simulator_test(seeds.undamaged_devices --features devices no_damage --first-seed 400
                     --seed-count 100)
endif()
add_divided_simulator_test(regression_seeds 6
                           --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/regression_seeds.txt)
add_simulator_test(seeds.mapped_devices --features mapped_devices ${device_options})
set(growth_seed_count 600)
if(RACKPOOL_SANITIZER)
  set(growth_seed_count 100)
endif()
add_simulator_test(seeds.growth --features growth --seed-count ${growth_seed_count})
add_simulator_test(seeds.resize --features resize --seed-count ${growth_seed_count})
add_simulator_test(seeds.resize_and_growth --features resize growth --seed-count ${growth_seed_count})
math(EXPR growth_seed_count "${growth_seed_count} / 5")
foreach(back_end devices mapped_devices)
  add_simulator_test(seeds.growth_on_${back_end} --features growth ${back_end}
                     --seed-count ${growth_seed_count})
endforeach()
add_simulator_test(large_rack --node-count 160 --seed-count 3)
add_divided_simulator_test(large_remote_rack 3 --node-count 160 --seed-count 3 --features remote)

foreach(scenario insert replace erase transaction lock page_load eviction cleaning recovery growth)
  add_simulator_test(crash_points.${scenario} --crash-points ${scenario}
                     --schedule-count ${schedule_count})
endforeach()

# One test for each row of mutants.md: | `mutant` | defect | promise | checker | features |
set(mutant_table ${CMAKE_CURRENT_SOURCE_DIR}/mutants.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${mutant_table})
set(row_pattern "^\\| `([a-z_]+)` \\|[^|]+\\| P[^|]+\\| `([a-z_]+)` \\| ([a-z_ ]+) \\|$")
file(STRINGS ${mutant_table} rows REGEX ${row_pattern})
foreach(row IN LISTS rows)
  string(REGEX MATCH ${row_pattern} row "${row}")
  separate_arguments(features UNIX_COMMAND ${CMAKE_MATCH_3})
  # A mutant may corrupt memory, which a sanitizer would report before the checker does.
  if(NOT RACKPOOL_SANITIZER)
    add_simulator_test(mutant.${CMAKE_MATCH_1} --mutant ${CMAKE_MATCH_1} --expect ${CMAKE_MATCH_2}
                       --features ${features} --seed-count 10000)
  endif()
endforeach()

add_test(NAME simulator.mutant_names
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_mutant_names.sh ${PROJECT_SOURCE_DIR}
                 $<TARGET_FILE:rackpool_core> $<TARGET_FILE:rackpool_core_simulation>)
set_tests_properties(simulator.mutant_names PROPERTIES LABELS simulator)
