find_package(CLI11 REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)

keylease_add_library(cli keylease_engine_bench
  keylease_bench keylease_simulation keylease_client keylease_deployment CLI11::CLI11 ${CSV_LIBRARY})
target_compile_definitions(keylease_cli PRIVATE KEYLEASE_VERSION="${PROJECT_VERSION}")

add_executable(keylease main.cc)
keylease_set_target_options(keylease)
target_link_libraries(keylease PRIVATE keylease_cli)
install(TARGETS keylease)
