# The `rackpool` command. It must start in a few milliseconds, so it links no gRPC, libcurl or FUSE.
# It runs rackpool-testing for the commands in qualification/commands.

find_package(CLI11 REQUIRED)

add_library(rackpool_cli_main OBJECT command.cc main.cc)
target_compile_definitions(rackpool_cli_main PUBLIC RACKPOOL_VERSION="${PROJECT_VERSION}")
# Argument parsing is not hot, and CLI11 compiles faster at this level.
target_compile_options(rackpool_cli_main PUBLIC -O1)
target_link_libraries(rackpool_cli_main PUBLIC rackpool_rack CLI11::CLI11)
# Relocating libstdc++.so takes a fifth of a command's time (journal/decisions/command-line.md).
# No other shared library of these programs may need it.
if(NOT RACKPOOL_SANITIZER)
  target_link_options(rackpool_cli_main PUBLIC -static-libstdc++ -static-libgcc)
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/(command|main)\\.cc$")
add_executable(rackpool_cli ${sources})
set_target_properties(rackpool_cli PROPERTIES OUTPUT_NAME rackpool)
target_link_libraries(rackpool_cli PRIVATE rackpool_cli_main rackpool_tokens)
add_dependencies(rackpool_cli rackpool-testing)
