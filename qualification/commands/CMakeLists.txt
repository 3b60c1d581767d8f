# The program that `rackpool` runs for `torture` and `replay`.

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(rackpool-testing ${sources})
target_link_libraries(rackpool-testing PRIVATE rackpool_cli_main rackpool_replay rackpool_torture)
