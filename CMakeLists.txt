cmake_minimum_required(VERSION 3.25)
project(rackpool VERSION 0.4.0 LANGUAGES C CXX)

option(RACKPOOL_BUILD_TOOLS "Build the rackpool command; needs FUSE and gRPC"
       ${PROJECT_IS_TOP_LEVEL})
option(RACKPOOL_BUILD_TESTS "Build the tests, examples and benchmarks; needs the tools"
       ${PROJECT_IS_TOP_LEVEL})
set(RACKPOOL_SANITIZER "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

include(cmake/build_settings.cmake)
add_subdirectory(src)
if(RACKPOOL_BUILD_TOOLS)
  add_subdirectory(qualification)
  add_subdirectory(demo)
endif()
if(PROJECT_IS_TOP_LEVEL)
  include(cmake/install.cmake)
endif()

if(RACKPOOL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  rackpool_add_subdirectories(bench)
  add_subdirectory(examples)
endif()
