find_package(spdlog REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET GLOBAL grpc++ protobuf)
find_program(PROTOC protoc REQUIRED)
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)

# The path has no component `src`, so that clang-tidy's header filter skips the generated code.
set(generated_root ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_root})
file(GLOB protocol_files CONFIGURE_DEPENDS *.proto)
foreach(protocol_file IN LISTS protocol_files)
  get_filename_component(name ${protocol_file} NAME_WE)
  set(prefix ${generated_root}/services/snapshotter/${name})
  list(APPEND generated_files ${prefix}.pb.cc ${prefix}.pb.h ${prefix}.grpc.pb.cc
       ${prefix}.grpc.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND ${PROTOC} --proto_path=${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_root}
          --grpc_out=${generated_root} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${protocol_files}
  DEPENDS ${protocol_files})

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(rackpool_snapshotter STATIC ${sources} ${generated_files})
target_include_directories(rackpool_snapshotter SYSTEM PRIVATE ${generated_root})
target_link_libraries(rackpool_snapshotter PUBLIC rackpool_image rackpool_mount
                      PRIVATE PkgConfig::grpc spdlog::spdlog)
