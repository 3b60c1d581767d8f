# `rackpool torture`. Its checks share no logic with the library.

find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_torture STATIC ${sources})
target_link_libraries(rackpool_torture PUBLIC rackpool_load rackpool_rack fmt::fmt-header-only
                      PRIVATE nlohmann_json::nlohmann_json)
