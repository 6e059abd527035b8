keylease_add_library(compiler_support keylease_client keylease_compiler keylease_workload)
target_compile_definitions(keylease_compiler_support PRIVATE _GLIBCXX_ASSERTIONS)

# Produces the tables of the journal. It is not a test.
add_executable(measure_compiler main.cc)
keylease_set_target_options(measure_compiler)
target_link_libraries(measure_compiler PRIVATE keylease_compiler_support)
set_target_properties(measure_compiler PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
