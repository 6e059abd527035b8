keylease_add_library(bench_cli keylease_command_line keylease_bench keylease_engine_bench
  keylease_simulation)

add_executable(keylease-bench main.cc)
keylease_set_target_options(keylease-bench)
target_link_libraries(keylease-bench PRIVATE keylease_bench_cli)
install(TARGETS keylease-bench)
