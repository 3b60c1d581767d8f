add_executable(containers_index_load index_load.cc)
target_link_libraries(containers_index_load PRIVATE rackpool_replay)

# It runs inside the images, so it is static, which no sanitizer supports.
add_executable(read_working_set read_working_set.cc)
target_compile_options(read_working_set PRIVATE -fno-sanitize=all)
target_link_options(read_working_set PRIVATE -static -fno-sanitize=all)
