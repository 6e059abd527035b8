# Not in the default build: this target gives clang-tidy the example's compile command.
add_library(cpp_example OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/examples/cpp/risk_score.cc)
target_link_libraries(cpp_example PRIVATE keylease::client)

# A sanitizer's build does not install the library.
if(KEYLEASE_SANITIZER)
  return()
endif()

# Links no internal library, because libkeylease has its own copy of those.
add_executable(interface_test interface_test.cc)
keylease_set_target_options(interface_test)
target_link_libraries(interface_test PRIVATE keylease::client GTest::gmock_main)
add_executable(table_runner table_runner.cc)
keylease_set_target_options(table_runner)
target_link_libraries(table_runner PRIVATE keylease::client nlohmann_json::nlohmann_json)
set_target_properties(interface_test table_runner PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)

add_test(NAME package.InstalledLibraryRunsOnALocalCluster
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/test_installation.sh
          ${PROJECT_BINARY_DIR} $<TARGET_FILE:interface_test>)
set_tests_properties(package.InstalledLibraryRunsOnALocalCluster PROPERTIES
  TIMEOUT 600 PROCESSORS 2 COST 500)
