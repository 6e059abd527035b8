keylease_add_test(coordinator keylease_coordinator keylease_compiler keylease_etcd_model keylease_gateway
  keylease_client keylease_store_fakes)

# Measures the job rate of live coordinators. It is not a test: run it by hand.
add_executable(coordinator_benchmark benchmark/coordinator_benchmark.cc ../cluster/test_tenant.cc)
keylease_set_target_options(coordinator_benchmark)
target_link_libraries(coordinator_benchmark PRIVATE keylease_test_support keylease_gateway
  keylease_client keylease_store GTest::gmock)
