# The server never links keylease_client, the only code that handles a secret key.
keylease_add_library(daemon keylease_coordinator keylease_deployment keylease_gateway keylease_metadata
  keylease_store keylease_worker civetweb::civetweb-cpp)
# A sanitizer brings its own allocator, so its build has an empty path.
if(NOT KEYLEASE_SANITIZER)
  find_library(JEMALLOC_LIBRARY libjemalloc.so.2 REQUIRED)
endif()
target_compile_definitions(keylease_daemon PRIVATE KEYLEASE_JEMALLOC_PATH="${JEMALLOC_LIBRARY}")

add_executable(keyleased main.cc)
keylease_set_target_options(keyleased)
target_compile_definitions(keyleased PRIVATE KEYLEASE_VERSION="${PROJECT_VERSION}")
target_link_libraries(keyleased PRIVATE keylease_daemon CLI11::CLI11)
install(TARGETS keyleased)
