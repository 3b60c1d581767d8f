# The gateway for Redis clients. rackpool_tokens is the part that the `rackpool` command needs.

find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

add_library(rackpool_tokens STATIC tokens.cc)
target_link_libraries(rackpool_tokens PUBLIC rackpool_core
                                      PRIVATE fmt::fmt-header-only OpenSSL::Crypto)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/tokens\\.cc$")
add_library(rackpool_gateway STATIC ${sources})
target_link_libraries(rackpool_gateway PUBLIC rackpool_tokens OpenSSL::SSL
                                       PRIVATE Boost::headers spdlog::spdlog)
set_property(SOURCE connection_commands.cc
             PROPERTY COMPILE_DEFINITIONS RACKPOOL_VERSION="${PROJECT_VERSION}")
