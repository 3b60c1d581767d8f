# Defines rackpool::rackpool. Only the C++ headers need tl-expected.

include(${CMAKE_CURRENT_LIST_DIR}/rackpool-targets.cmake)
if(CMAKE_CXX_COMPILER_LOADED)
  include(CMakeFindDependencyMacro)
  find_dependency(tl-expected)
  target_link_libraries(rackpool::rackpool INTERFACE tl::expected)
  target_compile_features(rackpool::rackpool INTERFACE cxx_std_20)
endif()
