find_package(Boost REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(curl REQUIRED IMPORTED_TARGET GLOBAL libcurl)

# References, keychains and hosts.toml. It loads no shared library, so the `rackpool` command can link it.
add_library(rackpool_registry_names STATIC base64.cc credential_helper.cc digest.cc hosts_directory.cc
                                           json_document.cc keychain.cc reference.cc text.cc)
target_link_libraries(rackpool_registry_names PUBLIC rackpool_core
                      PRIVATE rackpool_support Boost::headers nlohmann_json::nlohmann_json)

add_library(rackpool_registry STATIC address_scope.cc authorization.cc client.cc download.cc
                                     endpoint_client.cc hasher.cc host_policy.cc http_transport.cc
                                     manifest.cc parallel_download.cc proxy_environment.cc
                                     raw_file.cc referrers.cc system_authorities.cc uploader.cc url.cc)
target_link_libraries(rackpool_registry PUBLIC rackpool_registry_names rackpool_support
                      PRIVATE Boost::headers OpenSSL::Crypto PkgConfig::curl nlohmann_json::nlohmann_json)
