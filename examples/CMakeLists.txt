# Each example joins the running rack that $RACKPOOL_RACK names. tests/system/test_examples.py runs
# them.

file(GLOB sources CONFIGURE_DEPENDS *.cc)
foreach(source IN LISTS sources)
  get_filename_component(name ${source} NAME_WE)
  add_executable(example_${name} ${source})
  target_link_libraries(example_${name} PRIVATE rackpool::rackpool)
endforeach()
