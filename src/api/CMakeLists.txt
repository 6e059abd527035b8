# libkeylease, which implements include/keylease and exports nothing else, and its CMake package.

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# libprotobuf has one pool of descriptors per process, and aborts if a program's own generated code
# registers a file or a message that this library has too. So the library's copy of the generated
# code has the package and the directory `l1` for `v1`, and omits etcd's files. The lengths stay, and
# neither C++ symbols nor the paths of gRPC's methods change.
set(private_messages ${CMAKE_CURRENT_BINARY_DIR}/libkeylease_private_proto.a)
file(GLOB etcd_objects RELATIVE ${PROJECT_SOURCE_DIR}/proto/etcd ${PROJECT_SOURCE_DIR}/proto/etcd/*.proto)
list(TRANSFORM etcd_objects REPLACE "proto$" "pb.cc.o")
add_custom_command(OUTPUT ${private_messages} DEPENDS keylease_proto VERBATIM
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:keylease_proto> ${private_messages}
  COMMAND ${CMAKE_AR} d ${private_messages} ${etcd_objects}
  COMMAND ${CMAKE_COMMAND} -E env LC_ALL=C
          sed --in-place --regexp-extended "s,keylease([./])v1,keylease\\1l1,g" ${private_messages})

add_library(keylease_api SHARED client.cc static_destructors.cc ${private_messages})
add_library(keylease::client ALIAS keylease_api)
target_compile_options(keylease_api PRIVATE -Wall -Wextra -Wno-missing-field-initializers)
target_compile_features(keylease_api PUBLIC cxx_std_20)
target_include_directories(keylease_api PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(keylease_api PRIVATE
  "$<LINK_LIBRARY:WHOLE_ARCHIVE,${private_messages}>" keylease_client)
set(exports_path ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# The library's threads and destructors outlive `dlclose`.
target_link_options(keylease_api PRIVATE LINKER:--version-script=${exports_path} LINKER:-z,nodelete
  LINKER:--wrap=__cxa_atexit,--wrap=__cxa_thread_atexit)
# Before 1.0, each minor version may change the ABI.
set_target_properties(keylease_api PROPERTIES
  OUTPUT_NAME keylease EXPORT_NAME client LINK_DEPENDS ${exports_path}
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

# An instrumented library needs its sanitizer's runtime in the user's program.
if(KEYLEASE_SANITIZER)
  return()
endif()

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/keylease)
# The headers only gain declarations, so a program that requests an earlier version still compiles.
write_basic_package_version_file(keyleaseConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS keylease_api EXPORT keylease)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/keylease TYPE INCLUDE)
install(EXPORT keylease NAMESPACE keylease:: FILE keyleaseConfig.cmake
  DESTINATION ${package_directory})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/keyleaseConfigVersion.cmake
  DESTINATION ${package_directory})
