find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
add_executable(gateway_load gateway_load.cc)
target_link_libraries(gateway_load PRIVATE rackpool_load CLI11::CLI11 fmt::fmt-header-only)
