add_subdirectory(simulator)
add_subdirectory(etcd_model)
keylease_add_test(simulation keylease_client keylease_coordinator keylease_etcd_model keylease_gateway
  keylease_store_fakes keylease_worker)
# A comma would end the argument of the generator expression.
string(REPLACE "," "-" sanitizers "${KEYLEASE_SANITIZER}")
target_compile_definitions(simulation_test PRIVATE KEYLEASE_HAS_SANITIZER=$<BOOL:${sanitizers}>)
