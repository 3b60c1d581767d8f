# The two readers of scripts/demo.sh.

find_package(spdlog REQUIRED)
find_library(static_crypto_library libcrypto.a REQUIRED)

# It runs inside any image, so it is static, which no sanitizer supports.
add_executable(demo-hash-files hash_files.cc)
target_compile_options(demo-hash-files PRIVATE -fno-sanitize=all)
target_link_options(demo-hash-files PRIVATE -static -fno-sanitize=all)
target_link_libraries(demo-hash-files PRIVATE ${static_crypto_library})

add_executable(demo-hash-image hash_image.cc)
target_link_libraries(demo-hash-image PRIVATE rackpool_image spdlog::spdlog)
target_include_directories(demo-hash-image PRIVATE ${PROJECT_SOURCE_DIR}/tests)
