# The program that `rackpool` runs for `optimize`. Unlike that command, it links libcurl and FUSE.

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(rackpool-optimize ${sources} ../cli/command.cc ../cli/container_arguments.cc
                                 ../cli/image_request.cc ../cli/main.cc ../cli/table.cc)
# rackpool_cli_main would link libstdc++ statically, although spdlog needs the shared library.
target_compile_definitions(rackpool-optimize PRIVATE FUSE_USE_VERSION=312
                                                     RACKPOOL_VERSION="${PROJECT_VERSION}")
target_compile_options(rackpool-optimize PRIVATE -O1)
find_package(CLI11 REQUIRED)
target_link_libraries(rackpool-optimize PRIVATE rackpool_rack rackpool_mount rackpool_container
                                                PkgConfig::fuse3 CLI11::CLI11)
add_dependencies(rackpool_cli rackpool-optimize)
