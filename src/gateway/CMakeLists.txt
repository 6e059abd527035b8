keylease_add_library(gateway keylease_ledger keylease_compiler keylease_store_client)
set_source_files_properties(circuit_store.cc PROPERTIES
  COMPILE_DEFINITIONS KEYLEASE_VERSION="${PROJECT_VERSION}")
