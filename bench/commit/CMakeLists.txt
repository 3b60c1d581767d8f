find_package(CLI11 REQUIRED)
add_executable(commit_benchmark commit_benchmark.cc)
target_link_libraries(commit_benchmark PRIVATE rackpool_replay CLI11::CLI11)
add_dependencies(commit_benchmark rackpool_pool rackpool-device)
