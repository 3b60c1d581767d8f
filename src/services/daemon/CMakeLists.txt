# rackpool_control is what the `rackpool` command shares with the daemon: the control protocol, the
# settings and the rack's layout. rackpool-node is the daemon.

find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
find_path(TOMLPLUSPLUS_INCLUDE_DIRECTORY toml++/toml.h REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

# fmt and toml++ are compiled in, because their shared libraries would load libstdc++.so.
add_library(rackpool_control STATIC channel.cc client.cc host_record.cc layout.cc settings.cc
                                    settings_file.cc)
target_link_libraries(
  rackpool_control
  PUBLIC rackpool_device_status rackpool_hosts rackpool_registry_names fmt::fmt-header-only nlohmann_json::nlohmann_json)
target_include_directories(rackpool_control SYSTEM PRIVATE ${TOMLPLUSPLUS_INCLUDE_DIRECTORY})

add_executable(rackpool-node control_server.cc disk_reserve.cc image_handlers.cc image_services.cc
                             main.cc http_server.cc metric_sources.cc metrics.cc
                             gateway_metrics.cc record_migration.cc tenant_metrics.cc value_handlers.cc)
target_link_libraries(rackpool-node PRIVATE rackpool_control rackpool_image rackpool_mount
                                            rackpool_container rackpool_gateway rackpool_snapshotter
                                            PkgConfig::prometheus spdlog::spdlog)

# A sanitizer has its own malloc, which ends the process instead of failing.
if(NOT RACKPOOL_SANITIZER)
  target_sources(rackpool-node PRIVATE resource_retry.cc)
endif()
