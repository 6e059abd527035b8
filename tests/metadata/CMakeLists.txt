keylease_add_test(metadata LIVE keylease_test_support)

# Measures throughput, failover and restart times. It is not a test: run it by hand.
add_executable(metadata_benchmark benchmark/session_benchmark.cc metadata_fixture.cc)
keylease_set_target_options(metadata_benchmark)
target_link_libraries(metadata_benchmark PRIVATE keylease_test_support GTest::gtest_main)
