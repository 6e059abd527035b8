find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)
file(GLOB proto_files CONFIGURE_DEPENDS etcd/*.proto keylease/v1/*.proto)

set(message_sources)
set(service_sources)
foreach(proto_file ${proto_files})
  cmake_path(RELATIVE_PATH proto_file OUTPUT_VARIABLE stem)
  cmake_path(REMOVE_EXTENSION stem)
  set(prefix ${CMAKE_CURRENT_BINARY_DIR}/${stem})
  add_custom_command(
    OUTPUT ${prefix}.pb.cc ${prefix}.pb.h ${prefix}.grpc.pb.cc ${prefix}.grpc.pb.h
    COMMAND protobuf::protoc --proto_path=${CMAKE_CURRENT_SOURCE_DIR}
            --cpp_out=${CMAKE_CURRENT_BINARY_DIR} --grpc_out=${CMAKE_CURRENT_BINARY_DIR}
            --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN} ${proto_file}
    DEPENDS ${proto_files})
  list(APPEND message_sources ${prefix}.pb.cc)
  file(STRINGS ${proto_file} services REGEX "^service ")
  if(services)
    list(APPEND service_sources ${prefix}.grpc.pb.cc)
  endif()
endforeach()

add_library(keylease_proto STATIC ${message_sources})
keylease_use_precompiled_header(keylease_proto library ${message_sources})
target_include_directories(keylease_proto SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(keylease_proto PUBLIC protobuf::libprotobuf)

add_library(keylease_grpc_services STATIC ${service_sources})
target_link_libraries(keylease_grpc_services PUBLIC keylease_proto PkgConfig::GRPC)
