# The load generators that replay, torture and the benchmarks share.

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_load STATIC ${sources})
target_include_directories(rackpool_load PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(rackpool_load PUBLIC rackpool_core)
