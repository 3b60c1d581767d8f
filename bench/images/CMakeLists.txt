find_package(nlohmann_json REQUIRED)
add_executable(images_pull_timer pull_timer.cc)
target_link_libraries(images_pull_timer PRIVATE rackpool_image rackpool_rack
                                                nlohmann_json::nlohmann_json)
target_include_directories(images_pull_timer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
