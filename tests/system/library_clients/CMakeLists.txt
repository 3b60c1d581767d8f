# A user's project. test_packaging.py copies it out of the checkout and builds it.
cmake_minimum_required(VERSION 3.25)
project(library_clients C CXX)

if(RACKPOOL_URL)
  include(FetchContent)
  FetchContent_Declare(rackpool GIT_REPOSITORY ${RACKPOOL_URL} GIT_TAG main)
  FetchContent_MakeAvailable(rackpool)
else()
  find_package(rackpool 0.1 REQUIRED)
endif()

add_executable(c_client c_client.c)
add_executable(cpp_client cpp_client.cc)
target_link_libraries(c_client PRIVATE rackpool::rackpool)
target_link_libraries(cpp_client PRIVATE rackpool::rackpool)
