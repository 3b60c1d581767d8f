# It reaches the pool through the public interface only, so this directory also builds in a checkout
# of version 0.1.0.

find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(scale_scenario ${sources})
target_include_directories(scale_scenario PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scale_scenario PRIVATE rackpool_replay CLI11::CLI11)
add_dependencies(scale_scenario rackpool_pool)
