keylease_add_library(test_support keylease_deployment GTest::gtest)
target_compile_definitions(keylease_test_support PRIVATE
  KEYLEASE_DAEMON_PATH="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/keyleased")
add_dependencies(keylease_test_support keyleased)
