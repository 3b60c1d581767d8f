find_package(CLI11 REQUIRED)
add_executable(native_benchmark native_benchmark.cc)
target_link_libraries(native_benchmark PRIVATE rackpool_replay CLI11::CLI11)
add_dependencies(native_benchmark rackpool_pool)
