# rackpool_mount is the server. rackpool_mount_client is what other programs share with it, and links
# no FUSE.

find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)

set(client_sources containerd_containers.cc dax/alias_flush.cc dax/pool_loss_monitor.cc
                   layers/device_mapper.cc fuse/keeper.cc layers/id_mapping.cc
                   layers/layer_mounts.cc layers/mount_namespaces.cc layers/process_mounts.cc
                   layers/metadata_device.cc layers/mount_table.cc prefetch/path_lookup.cc
                   prefetch/prefetch_process.cc)
add_library(rackpool_mount_client STATIC ${client_sources})
target_link_libraries(rackpool_mount_client PUBLIC rackpool_support
                      PRIVATE nlohmann_json::nlohmann_json)

add_executable(rackpool-mount-keeper keeper_main.cc)
target_link_libraries(rackpool-mount-keeper PRIVATE rackpool_mount_client)
# A first start waits for runs of this program, most of whose time would be the dynamic linker's.
if(NOT RACKPOOL_SANITIZER)
  target_link_options(rackpool-mount-keeper PRIVATE -static-libstdc++ -static-libgcc
                                                    LINKER:--as-needed)
endif()

file(GLOB_RECURSE server_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
list(REMOVE_ITEM server_sources ${client_sources} keeper_main.cc)
add_library(rackpool_mount STATIC ${server_sources})
target_compile_definitions(rackpool_mount PRIVATE FUSE_USE_VERSION=312)
target_link_libraries(rackpool_mount PUBLIC rackpool_mount_client rackpool_image
                      PRIVATE PkgConfig::fuse3 spdlog::spdlog)
add_dependencies(rackpool_mount rackpool-mount-keeper)
