find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET GLOBAL libcurl)

add_library(rackpool_registry STATIC digest.cc text.cc)
target_link_libraries(rackpool_registry PUBLIC rackpool_core PRIVATE OpenSSL::Crypto)
