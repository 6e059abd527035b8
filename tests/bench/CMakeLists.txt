keylease_add_test(bench keylease_bench)

find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME bench.run_suite
  COMMAND Python3::Interpreter -B -m unittest run_suite_test
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(bench.run_suite PROPERTIES ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/bench)
