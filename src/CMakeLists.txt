find_package(Boost 1.74 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_library(RACKPOOL_IPSEC_LIBRARY IPSec_MB REQUIRED)
find_package(tl-expected REQUIRED)

# An empty optional or an index out of range aborts the process, in release builds too.
add_compile_definitions(_GLIBCXX_ASSERTIONS)

add_subdirectory(core)
if(RACKPOOL_BUILD_TOOLS)
  rackpool_add_subdirectories(services)
  rackpool_add_subdirectories(tools)
endif()
