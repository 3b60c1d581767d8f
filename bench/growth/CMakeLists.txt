find_package(CLI11 REQUIRED)
add_executable(growth_benchmark growth_benchmark.cc)
target_link_libraries(growth_benchmark PRIVATE rackpool_replay CLI11::CLI11)
add_dependencies(growth_benchmark rackpool_pool rackpool-device)
