keylease_add_test(gateway keylease_gateway keylease_simulator keylease_store_fakes)
set_source_files_properties(compilation_test.cc PROPERTIES
  COMPILE_DEFINITIONS KEYLEASE_MODEL_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workload/models")
