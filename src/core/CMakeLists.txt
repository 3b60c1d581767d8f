# The core library: every layer from base to page_cache.

pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS *.cc)
list(FILTER core_sources EXCLUDE REGEX "/writer_program\\.cc$")

# The library contains this program's executable files. Each node copies the first within its
# RLIMIT_FSIZE, so it is kept below 32 KiB. The second is for a root directory without libraries.
add_library(
  rackpool_writer_objects OBJECT fabric/mapped/writer_program.cc fabric/mapped/revocation.cc
  fabric/device.cc fabric/line_copy.cc base/errors.cc base/priority_boost.cc)
target_include_directories(rackpool_writer_objects PRIVATE ${PROJECT_SOURCE_DIR}/include
                           ${PROJECT_SOURCE_DIR}/src ${xxhash_INCLUDE_DIRS})
target_compile_options(rackpool_writer_objects PRIVATE -fno-sanitize=all -Os -ffunction-sections
                       -fno-plt -fno-exceptions -fno-asynchronous-unwind-tables -fPIE)
target_link_options(rackpool_writer_objects INTERFACE -fno-sanitize=all -s
                    LINKER:--gc-sections,-z,now,-z,noseparate-code)
target_link_libraries(rackpool_writer_objects PUBLIC tl::expected Threads::Threads)
foreach(name rackpool_writer rackpool_writer_static)
  add_executable(${name})
  target_link_libraries(${name} PRIVATE rackpool_writer_objects)
  # The expression keeps a generator with several configurations from adding a subdirectory.
  set_property(TARGET ${name} PROPERTY RUNTIME_OUTPUT_DIRECTORY $<1:${CMAKE_CURRENT_BINARY_DIR}>)
endforeach()
target_link_options(rackpool_writer_static PRIVATE -static)
set(writer_executable ${CMAKE_CURRENT_BINARY_DIR}/rackpool_writer)
# Its children share the process's memory, but not the sanitizers' state of a thread.
set_source_files_properties(
  fabric/mapped/writer_launcher.cc
  PROPERTIES OBJECT_DEPENDS "${writer_executable};${writer_executable}_static"
             COMPILE_DEFINITIONS RACKPOOL_WRITER_EXECUTABLE="${writer_executable}"
             COMPILE_OPTIONS -fno-sanitize=all)

# Their pointer arithmetic leaves the hashed object on purpose, for prefetches only.
set(hash_options -fno-sanitize=pointer-overflow -Wno-uninitialized)
set_property(SOURCE base/prefetching_hash_avx2.cc PROPERTY COMPILE_OPTIONS -mavx2 ${hash_options})
set_property(SOURCE base/prefetching_hash_avx512.cc
             PROPERTY COMPILE_OPTIONS -mavx512f ${hash_options})
set_property(SOURCE base/medium_hash.cc PROPERTY COMPILE_OPTIONS ${hash_options})

# Its revocation handler can interrupt the thread sanitizer's runtime, and so must not call it.
set_property(SOURCE fabric/pool_file/pool_mapping.cc PROPERTY COMPILE_OPTIONS -fno-sanitize=thread)

# The standard library's assertions would add 4 to 11% to the instructions of a lookup or a put. See
# journal/decisions/exhausted-resources.md.
set(hot_sources ${core_sources})
list(FILTER hot_sources INCLUDE REGEX "/core/(fabric/cache|index|node|page_cache)/[^/]*$")
set_property(SOURCE ${hot_sources} APPEND PROPERTY COMPILE_OPTIONS -U_GLIBCXX_ASSERTIONS)

function(rackpool_add_core_library name)
  add_library(${name} STATIC ${ARGN} ${core_sources})
  add_dependencies(${name} rackpool_writer rackpool_writer_static)
  target_compile_features(${name} PUBLIC cxx_std_20)
  target_include_directories(${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                            $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(${name} PUBLIC tl::expected PkgConfig::xxhash Threads::Threads
                                PRIVATE $<BUILD_INTERFACE:Boost::headers> OpenSSL::SSL)
endfunction()

rackpool_add_core_library(rackpool_core)
add_library(rackpool::rackpool ALIAS rackpool_core)

if(RACKPOOL_BUILD_TESTS)
  # The same sources with the hooks of base/simulation.h compiled in. Only the simulator links it.
  rackpool_add_core_library(rackpool_core_simulation EXCLUDE_FROM_ALL)
  target_compile_definitions(rackpool_core_simulation PUBLIC RACKPOOL_SIMULATION)
endif()
