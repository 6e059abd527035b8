# It starts its nodes with the tests' fixtures.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(store_benchmark ${sources})
keylease_set_target_options(store_benchmark)
target_link_libraries(store_benchmark PRIVATE keylease_ckks keylease_store_fakes)
