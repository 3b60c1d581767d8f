# One test for each Spin model, and one for each variant that its header says must fail.

file(GLOB models CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/models/*.pml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${models})
foreach(model IN LISTS models)
  get_filename_component(name ${model} NAME_WE)
  add_test(NAME Model.${name} COMMAND ${PROJECT_SOURCE_DIR}/models/check.sh ${model})
  file(STRINGS ${model} lines REGEX "must fail:")
  string(REGEX MATCHALL "[A-Z][A-Z_]+" variants "${lines}")
  foreach(variant IN LISTS variants)
    add_test(NAME Model.${name}.${variant}
             COMMAND ${PROJECT_SOURCE_DIR}/models/check.sh ${model} ${variant})
  endforeach()
endforeach()
get_directory_property(model_tests TESTS)
set_tests_properties(${model_tests} PROPERTIES LABELS models TIMEOUT 900)
