# The core library: every layer from base to page_cache.

pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS *.cc)
list(FILTER core_sources EXCLUDE REGEX "/executor_(main|image)\\.cc$")

# See base/shared_memory_child.h.
set_property(SOURCE fabric/pool_file/address_space_holder.cc
                    fabric/transport/file/executor_launcher.cc
             PROPERTY COMPILE_OPTIONS -fno-sanitize=all)

# Their pointer arithmetic leaves the hashed object on purpose, for prefetches only.
set(hash_options -fno-sanitize=pointer-overflow -Wno-uninitialized)
set_property(SOURCE base/prefetching_hash_avx2.cc PROPERTY COMPILE_OPTIONS -mavx2 ${hash_options})
set_property(SOURCE base/prefetching_hash_avx512.cc
             PROPERTY COMPILE_OPTIONS -mavx512f ${hash_options})
set_property(SOURCE base/medium_hash.cc PROPERTY COMPILE_OPTIONS ${hash_options})

# Its SIGBUS handler can interrupt the thread sanitizer's runtime, and so must not call it.
set_property(SOURCE fabric/pool_file/guarded_region.cc PROPERTY COMPILE_OPTIONS -fno-sanitize=thread)

# The standard library's assertions would add 4 to 11% to the instructions of a lookup or a put. See
# journal/decisions/exhausted-resources.md.
set(hot_sources ${core_sources})
list(FILTER hot_sources INCLUDE REGEX "/core/(fabric/cache|index|node|page_cache)/[^/]*$")
set_property(SOURCE ${hot_sources} APPEND PROPERTY COMPILE_OPTIONS -U_GLIBCXX_ASSERTIONS)

function(rackpool_set_core_dependencies name)
  target_compile_features(${name} PUBLIC cxx_std_20)
  target_include_directories(${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                            $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${name} PUBLIC tl::expected PkgConfig::xxhash Threads::Threads
                                PRIVATE $<BUILD_INTERFACE:Boost::headers> OpenSSL::SSL
                                        ${RACKPOOL_IPSEC_LIBRARY})
endfunction()

add_library(rackpool_core_objects OBJECT ${core_sources})
rackpool_set_core_dependencies(rackpool_core_objects)

# The executor of a `file` pool takes the objects that it needs from an archive. Sanitizers cannot
# be linked statically.
add_library(rackpool_executor_archive STATIC $<TARGET_OBJECTS:rackpool_core_objects>)
add_executable(rackpool_executor pool/executor_main.cc)
target_include_directories(rackpool_executor PRIVATE ${PROJECT_SOURCE_DIR}/include
                           ${PROJECT_SOURCE_DIR}/src ${xxhash_INCLUDE_DIRS})
target_link_libraries(rackpool_executor PRIVATE rackpool_executor_archive tl::expected
                                                ${xxhash_LIBRARIES} Threads::Threads)
target_link_options(rackpool_executor PRIVATE -s LINKER:--gc-sections)
if(NOT RACKPOOL_SANITIZER)
  target_link_options(rackpool_executor PRIVATE -static)
endif()
# The expression keeps a generator with several configurations from adding a subdirectory.
set_property(TARGET rackpool_executor
             PROPERTY RUNTIME_OUTPUT_DIRECTORY $<1:${CMAKE_CURRENT_BINARY_DIR}>)
set(executor_file ${CMAKE_CURRENT_BINARY_DIR}/rackpool_executor)
set_source_files_properties(
  fabric/transport/file/executor_image.cc
  PROPERTIES OBJECT_DEPENDS ${executor_file}
             COMPILE_DEFINITIONS RACKPOOL_EXECUTOR_FILE="${executor_file}")

add_library(rackpool_core STATIC $<TARGET_OBJECTS:rackpool_core_objects>
                                 fabric/transport/file/executor_image.cc)
add_dependencies(rackpool_core rackpool_executor)
rackpool_set_core_dependencies(rackpool_core)
add_library(rackpool::rackpool ALIAS rackpool_core)

if(RACKPOOL_BUILD_TESTS)
  # The same sources with the hooks of base/simulation.h compiled in. Only the simulator links it.
  add_library(rackpool_core_simulation STATIC EXCLUDE_FROM_ALL ${core_sources}
                                              fabric/transport/file/executor_image.cc)
  add_dependencies(rackpool_core_simulation rackpool_executor)
  rackpool_set_core_dependencies(rackpool_core_simulation)
  target_compile_definitions(rackpool_core_simulation PUBLIC RACKPOOL_SIMULATION)
endif()
