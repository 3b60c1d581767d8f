if(TARGET rackpool_replay)
  add_executable(containers_index_load index_load.cc)
  target_link_libraries(containers_index_load PRIVATE rackpool_replay)
endif()
