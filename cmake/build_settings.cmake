# Compiler settings and the helper functions that the other CMake files use.

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# Designated initializers omit defaulted fields on purpose. GCC 12 reports false -Wrestrict and
# -Wmaybe-uninitialized warnings inside std::string and std::optional.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition
                    "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# Clang reports a deprecated call inside std::stable_sort of GCC 12's standard library.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)
if(PROJECT_IS_TOP_LEVEL)
  add_compile_options(-Werror)
endif()
if(RACKPOOL_SANITIZER)
  add_compile_options(-fsanitize=${RACKPOOL_SANITIZER} -fno-sanitize-recover=all -g1
                      -fno-omit-frame-pointer)
  # Boost.Asio has fences that the thread sanitizer does not model, and does not depend on them.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
  add_link_options(-fsanitize=${RACKPOOL_SANITIZER})
endif()

# CCACHE_BASEDIR makes paths relative, so that all checkouts share one cache. For the same reason,
# no compile definition should contain an absolute path.
find_program(RACKPOOL_CCACHE ccache)
if(PROJECT_IS_TOP_LEVEL AND RACKPOOL_CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  ${RACKPOOL_CCACHE})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)

# Adds each subdirectory of `directory` that has a CMakeLists.txt.
function(rackpool_add_subdirectories directory)
  file(GLOB lists CONFIGURE_DEPENDS ${directory}/*/CMakeLists.txt)
  foreach(list_file IN LISTS lists)
    get_filename_component(subdirectory ${list_file} DIRECTORY)
    add_subdirectory(${subdirectory})
  endforeach()
endfunction()

# Builds the .cc files of the current directory as one GoogleTest program that CTest runs.
# The arguments after `name` are the libraries to link.
function(rackpool_add_test_program name)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name} PRIVATE _GLIBCXX_ASSERTIONS)
  target_link_libraries(${name} PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  target_link_options(${name} PRIVATE -fuse-ld=mold)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES TIMEOUT 600 LABELS ${name})
endfunction()
