# The fencing of failed hosts of a native pool, which the pool process and the node daemon share.

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_hosts STATIC ${sources})
target_link_libraries(rackpool_hosts PUBLIC rackpool_support)
