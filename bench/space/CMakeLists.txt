find_package(CLI11 REQUIRED)
add_executable(space_benchmark space_benchmark.cc)
target_link_libraries(space_benchmark PRIVATE rackpool_replay CLI11::CLI11)
