# The deterministic simulator; see docs/simulator.md.

# It runs on one system thread, so the thread sanitizer has nothing to find.
if(RACKPOOL_SANITIZER MATCHES thread)
  return()
endif()

find_package(Boost REQUIRED COMPONENTS context)
find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS engine/*.cc checkers/*.cc rack/*.cc)
add_library(rackpool_simulator OBJECT ${sources} campaign.cc coverage.cc crash_points.cc run.cc)
target_include_directories(rackpool_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rackpool_simulator PUBLIC rackpool_core_simulation Boost::context)

add_executable(rackpool-simulator main.cc)
target_link_libraries(rackpool-simulator PRIVATE rackpool_simulator CLI11::CLI11)

add_subdirectory(tests)
