# Each NAME_fuzzer.cc is a libFuzzer target. run.sh builds and runs them.

option(RACKPOOL_FUZZ "Instrument the libraries and link the fuzzers; needs clang" OFF)
find_package(ZLIB REQUIRED)

set(fuzzed_libraries rackpool_core rackpool_pool_process rackpool_registry_names rackpool_image)
if(RACKPOOL_FUZZ)
  foreach(library IN LISTS fuzzed_libraries)
    target_compile_options(${library} PUBLIC -fsanitize=fuzzer-no-link)
    target_link_options(${library} PUBLIC -fsanitize=fuzzer-no-link)
  endforeach()
endif()

add_executable(write_fuzz_seeds write_seeds.cc ../image/layer_builder.cc)
set(targets write_fuzz_seeds)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  list(APPEND targets ${name})
  if(RACKPOOL_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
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
