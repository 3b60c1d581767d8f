# rackpool_container runs and removes containers, and links no FUSE. rackpool_mount is the server.

find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3)

add_library(rackpool_container STATIC container.cc container_user.cc containerd_containers.cc
                                      device_mapper.cc
                                      id_mapping.cc keeper.cc
                                      layer_mounts.cc prefetcher.cc process.cc runtime_spec.cc)
target_link_libraries(rackpool_container PUBLIC rackpool_core PRIVATE nlohmann_json::nlohmann_json)

add_executable(rackpool-mount-keeper keeper_main.cc)
target_link_libraries(rackpool-mount-keeper PRIVATE rackpool_container)
# A first start waits for runs of this program, most of whose time would be the dynamic linker's.
if(NOT RACKPOOL_SANITIZER)
  target_link_options(rackpool-mount-keeper PRIVATE -static-libstdc++ -static-libgcc
                                                    LINKER:--as-needed)
endif()

add_library(
  rackpool_mount STATIC
  file_read_ahead.cc fuse_channel.cc fuse_mount.cc fuse_operations.cc mount_helper.cc mount_server.cc
  mount_table.cc read_executor.cc read_trace.cc request_journal.cc served_layers.cc start_tracer.cc
  tree_record.cc alias_mapping.cc dax_layers.cc)
target_compile_definitions(rackpool_mount PRIVATE FUSE_USE_VERSION=312)
target_link_libraries(rackpool_mount PUBLIC rackpool_container rackpool_image
                      PRIVATE PkgConfig::fuse3 spdlog::spdlog)
add_dependencies(rackpool_mount rackpool-mount-keeper)
