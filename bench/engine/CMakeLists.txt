add_library(keylease_engine_bench STATIC bootstrap_benchmark.cc bootstrap_runner.cc
  engine_benchmark.cc keylease_library.cc)
keylease_set_target_options(keylease_engine_bench)
target_link_libraries(keylease_engine_bench PUBLIC keylease_client)

if(KEYLEASE_BUILD_TESTS)
  add_executable(measure_techniques measure_techniques.cc)
  keylease_set_target_options(measure_techniques)
  target_link_libraries(measure_techniques PRIVATE keylease_engine_bench)
endif()

add_subdirectory(peers)
