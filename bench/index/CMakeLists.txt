pkg_check_modules(urcu REQUIRED IMPORTED_TARGET liburcu-qsbr liburcu-cds)

add_executable(index_load main.cc rackpool_load.cc)
target_include_directories(index_load PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(index_load PRIVATE rackpool_replay)

# benchmark.py builds the peers, for this machine's processor, after installing a recent Boost.
foreach(peer boost libcuckoo liburcu)
  add_executable(index_load_${peer} EXCLUDE_FROM_ALL main.cc ${peer}_load.cc)
  target_compile_options(index_load_${peer} PRIVATE -march=native)
  target_link_libraries(index_load_${peer} PRIVATE rackpool_replay)
endforeach()
target_include_directories(index_load_boost SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/boost/include)
target_link_libraries(index_load_liburcu PRIVATE PkgConfig::urcu)
