# The `rackpool` command. It must start in a few milliseconds, so it links no gRPC, libcurl or FUSE.

find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(rackpool_cli ${sources})
set_target_properties(rackpool_cli PROPERTIES OUTPUT_NAME rackpool)
target_compile_definitions(rackpool_cli PRIVATE RACKPOOL_VERSION="${PROJECT_VERSION}")
# Argument parsing is not hot, and CLI11 compiles faster at this level.
target_compile_options(rackpool_cli PRIVATE -O1)
target_link_libraries(rackpool_cli PRIVATE rackpool_rack rackpool_replay rackpool_torture
                                           CLI11::CLI11)
# Relocating libstdc++.so takes a fifth of a command's time (journal/command-line.md). No other
# shared library of this program may need it.
if(NOT RACKPOOL_SANITIZER)
  target_link_options(rackpool_cli PRIVATE -static-libstdc++ -static-libgcc)
endif()
