# rackpool_mutant is rackpool-testing with one defect of the index layer, which the variable
# RACKPOOL_MUTANT names. Its objects take precedence over those in rackpool_core.

if(NOT RACKPOOL_SANITIZER)
  find_package(CLI11 REQUIRED)
  file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/core/index/*.cc
       ${PROJECT_SOURCE_DIR}/src/core/locks/*.cc)
  add_executable(rackpool_mutant ${sources} $<TARGET_OBJECTS:rackpool-testing>)
  target_compile_options(rackpool_mutant PRIVATE
                         -include ${CMAKE_CURRENT_SOURCE_DIR}/environment_mutants.h)
  target_link_libraries(rackpool_mutant PRIVATE $<TARGET_PROPERTY:rackpool-testing,LINK_LIBRARIES>)
  add_dependencies(rackpool_mutant rackpool_pool)
endif()
