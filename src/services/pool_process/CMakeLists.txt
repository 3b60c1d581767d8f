# The pool process: `rackpool-pool`, and its parts as a library for tests and benchmarks.

find_package(CLI11 REQUIRED)

add_library(rackpool_pool_process STATIC client_connection.cc client_session.cc
                                         device_connections.cc device_server.cc pipe_server.cc
                                         pool_server.cc pool_service.cc)
target_link_libraries(rackpool_pool_process PUBLIC rackpool_core PRIVATE OpenSSL::SSL)

add_executable(rackpool_pool main.cc executor_supervisor.cc native_service.cc process_setup.cc)
set_target_properties(rackpool_pool PROPERTIES OUTPUT_NAME rackpool-pool)
target_compile_options(rackpool_pool PRIVATE -O1)
target_link_libraries(rackpool_pool PRIVATE rackpool_control rackpool_pool_process CLI11::CLI11)

add_executable(rackpool-device device_main.cc device_process.cc process_setup.cc)
target_link_libraries(rackpool-device PRIVATE rackpool_control rackpool_device rackpool_pool_process
                                              OpenSSL::SSL)
