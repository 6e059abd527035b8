# This program holds a tenant's secret key, so it links no load generator.
keylease_add_library(cli keylease_command_line keylease_operator
  civetweb::civetweb-cpp)
keylease_embed_files(keylease_cli dashboard_assets.inc
  dashboard/index.html dashboard/script.js dashboard/style.css)

add_executable(keylease main.cc)
keylease_set_target_options(keylease)
target_link_libraries(keylease PRIVATE keylease_cli)
add_dependencies(keylease keylease-bench)
install(TARGETS keylease)
