# The control side of a device. rackpool_device_status is what the commands and the node daemon
# need. It loads no shared library.

find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(device_curl REQUIRED IMPORTED_TARGET GLOBAL libcurl)

add_library(rackpool_device_status STATIC device_changes.cc device_list.cc device_report.cc
                                          device_snapshot.cc device_status.cc etcd_program.cc
                                          failure_detector.cc lineage_check.cc lock_extensions.cc
                                          map_file.cc move_planner.cc redundancy_check.cc replica_files.cc
                                          replica_header.cc saved_map.cc witnesses.cc)
target_link_libraries(rackpool_device_status PUBLIC rackpool_support nlohmann_json::nlohmann_json
                      PRIVATE OpenSSL::SSL)

add_library(rackpool_device STATIC address_table.cc controller.cc disk_monitor.cc etcd_client.cc
                                   etcd_map_store.cc etcd_process.cc etcd_supervisor.cc
                                   map_planner.cc replica_allocator.cc reset_counter.cc shard_host.cc
                                   store_key.cc)
target_link_libraries(rackpool_device PUBLIC rackpool_device_status spdlog::spdlog
                      PRIVATE rackpool_registry_names PkgConfig::device_curl)
