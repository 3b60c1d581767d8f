# Runs and removes containers. It links no FUSE, so the `rackpool` command can link it.

find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_container STATIC ${sources})
target_link_libraries(rackpool_container PUBLIC rackpool_mount_client
                      PRIVATE nlohmann_json::nlohmann_json)
