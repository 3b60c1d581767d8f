find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tcp_benchmark ${sources})
target_include_directories(tcp_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(tcp_benchmark PRIVATE rackpool_rack CLI11::CLI11 nlohmann_json::nlohmann_json)
add_dependencies(tcp_benchmark rackpool_pool rackpool-device)
