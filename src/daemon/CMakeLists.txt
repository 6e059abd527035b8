find_package(civetweb REQUIRED)
find_package(CLI11 REQUIRED)

# The server never links keylease_client, the only code that handles a secret key.
keylease_add_library(daemon keylease_deployment keylease_metadata civetweb::civetweb-cpp)
foreach(role coordinator gateway store worker)
  if(TARGET keylease_${role} AND TARGET keylease_compiler AND EXISTS ${PROJECT_SOURCE_DIR}/src/${role}/${role}_node.cc)
    target_link_libraries(keylease_daemon PUBLIC keylease_${role})
    target_compile_definitions(keylease_daemon PRIVATE HAS_${role})
  endif()
endforeach()

add_executable(keyleased main.cc)
keylease_set_target_options(keyleased)
target_compile_definitions(keyleased PRIVATE KEYLEASE_VERSION="${PROJECT_VERSION}")
target_link_libraries(keyleased PRIVATE keylease_daemon CLI11::CLI11)
install(TARGETS keyleased)
