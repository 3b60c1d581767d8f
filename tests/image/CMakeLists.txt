find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
rackpool_add_test_program(image_test rackpool_mount PkgConfig::image_formats ZLIB::ZLIB
                          nlohmann_json::nlohmann_json)
target_sources(image_test PRIVATE ../registry/mock_server.cc)
