# Each NAME_fuzzer.cc is a libFuzzer target. run.sh builds and runs them.

option(RACKPOOL_FUZZ "Instrument the libraries and link the fuzzers; needs clang" OFF)
find_package(ZLIB REQUIRED)

set(fuzzed_libraries rackpool_core rackpool_pool_process rackpool_registry_names rackpool_image
                     rackpool_gateway)
if(RACKPOOL_FUZZ)
  foreach(library IN LISTS fuzzed_libraries)
    target_compile_options(${library} PUBLIC -fsanitize=fuzzer-no-link)
    target_link_options(${library} PUBLIC -fsanitize=fuzzer-no-link)
  endforeach()
  target_compile_options(rackpool_core_objects PRIVATE -fsanitize=fuzzer-no-link)
  target_link_options(rackpool_executor PRIVATE -fsanitize=fuzzer-no-link)
endif()

# The inputs of the fuzz stage of scripts/test.sh, which take about 30 processor-seconds each.
set(frame_input_count 700000)
set(index_input_count 100000)
set(layer_input_count 8500)
set(pool_input_count 850)
set(request_input_count 35000)
set(table_input_count 800000)

add_executable(write_fuzz_seeds write_seeds.cc ../image/layer_builder.cc)
set(targets write_fuzz_seeds)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  list(APPEND targets ${name})
  if(RACKPOOL_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    string(REPLACE _fuzzer "" subject ${name})
    add_test(NAME ${subject} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_fuzzer.sh ${subject} -
                                     -runs=${${subject}_input_count})
    set_tests_properties(${subject} PROPERTIES LABELS fuzz TIMEOUT 900)
    if(NOT ${subject}_input_count)
      message(FATAL_ERROR "${subject}_input_count is not set")
    endif()
  else()
    # Every build compiles the fuzzers, so that they keep up with the code.
    add_library(${name} OBJECT ${source})
  endif()
endforeach()

foreach(target IN LISTS targets)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${target} PRIVATE ${fuzzed_libraries} PkgConfig::image_formats ZLIB::ZLIB)
endforeach()
add_custom_target(fuzzers DEPENDS ${targets})
