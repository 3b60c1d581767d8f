add_executable(machines_index_client index_client.cc)
target_link_libraries(machines_index_client PRIVATE rackpool_replay)

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

add_executable(remote_load remote_load.cc ../tcp/harness.cc ../tcp/rack_clients.cc)
target_include_directories(remote_load PRIVATE ${PROJECT_SOURCE_DIR}/tests ../tcp)
target_link_libraries(remote_load PRIVATE rackpool_rack CLI11::CLI11 nlohmann_json::nlohmann_json)
