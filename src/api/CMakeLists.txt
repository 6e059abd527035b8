# libkeylease, which implements include/keylease and exports nothing else, and its CMake package.

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(keylease_api SHARED client.cc)
add_library(keylease::client ALIAS keylease_api)
target_compile_options(keylease_api PRIVATE -Wall -Wextra -Wno-missing-field-initializers)
target_compile_features(keylease_api PUBLIC cxx_std_20)
target_include_directories(keylease_api PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(keylease_api PRIVATE keylease_client)
set(exports_path ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_options(keylease_api PRIVATE LINKER:--version-script=${exports_path})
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
