# The core library: every layer from base to page_cache.

pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS *.cc)

# Their pointer arithmetic leaves the hashed object on purpose, for prefetches only.
set(hash_options -fno-sanitize=pointer-overflow -Wno-uninitialized)
set_property(SOURCE base/prefetching_hash_avx2.cc PROPERTY COMPILE_OPTIONS -mavx2 ${hash_options})
set_property(SOURCE base/prefetching_hash_avx512.cc
             PROPERTY COMPILE_OPTIONS -mavx512f ${hash_options})
set_property(SOURCE base/medium_hash.cc PROPERTY COMPILE_OPTIONS ${hash_options})

# Its revocation handler can interrupt the thread sanitizer's runtime, and so must not call it.
set_property(SOURCE fabric/pool_file/pool_mapping.cc PROPERTY COMPILE_OPTIONS -fno-sanitize=thread)

# The standard library's assertions would add 4 to 11% to the instructions of a lookup or a put. See
# journal/exhausted-resources.md.
set(hot_sources ${core_sources})
list(FILTER hot_sources INCLUDE REGEX "/core/(fabric/cache|index|node|page_cache)/[^/]*$")
set_property(SOURCE ${hot_sources} APPEND PROPERTY COMPILE_OPTIONS -U_GLIBCXX_ASSERTIONS)

function(rackpool_add_core_library name)
  add_library(${name} STATIC ${ARGN} ${core_sources})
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
