# Replays a workload file on a rack of its own and reports latency, throughput and violations.

find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_replay STATIC ${sources})
target_link_libraries(rackpool_replay PUBLIC rackpool_load rackpool_rack nlohmann_json::nlohmann_json)
