# Starts, stops and injects faults into the processes of a rack on one machine.

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_rack STATIC ${sources})
target_link_libraries(rackpool_rack PUBLIC rackpool_control PRIVATE rackpool_container OpenSSL::SSL)
