find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(image_formats REQUIRED IMPORTED_TARGET GLOBAL libisal libzstd)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_image STATIC ${sources})
target_link_libraries(rackpool_image PUBLIC rackpool_registry rackpool_support
                                     PRIVATE PkgConfig::image_formats nlohmann_json::nlohmann_json
                                             OpenSSL::Crypto spdlog::spdlog)
