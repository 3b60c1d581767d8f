# Files, databases, processes, queues and buffers that several services use.

find_package(SQLite3 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_support STATIC ${sources})
target_link_libraries(rackpool_support PUBLIC rackpool_core PRIVATE SQLite::SQLite3)
