find_package(Boost REQUIRED)
find_package(nlohmann_json REQUIRED)
rackpool_add_test_program(registry_test rackpool_registry Boost::headers nlohmann_json::nlohmann_json)

add_executable(registry_probe probe/registry_probe.cc)
target_link_libraries(registry_probe PRIVATE rackpool_registry)
