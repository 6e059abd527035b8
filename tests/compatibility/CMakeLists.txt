find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_test(NAME compatibility.ReleasedDataOpens
  COMMAND Python3::Interpreter -B -m unittest released_data_test
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(compatibility.ReleasedDataOpens PROPERTIES TIMEOUT 600
  ENVIRONMENT KEYLEASE_PROGRAM_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
