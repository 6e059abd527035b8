find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)
add_subdirectory(client)
add_subdirectory(unit)

# Preloaded into a node, so it must not need a sanitizer's runtime.
add_library(keylease_clock_skew MODULE clock_skew.cc)
set_target_properties(keylease_clock_skew PROPERTIES
  COMPILE_OPTIONS "" LINK_OPTIONS "" LINK_LIBRARIES ""
  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
keylease_set_target_options(keylease_clock_skew)

add_custom_target(fault_check_programs)
add_dependencies(fault_check_programs keylease keyleased keylease_fault_client keylease_clock_skew)

# A sanitizer's shadow memory is part of the resident set, and too large to search.
if(KEYLEASE_SANITIZER)
  set(sanitizer_option --sanitized)
endif()
# These take longest of all tests, so their cost makes CTest start them first.
foreach(half 0 1)
  set(name faults.ShortRunKeepsEveryPromise/${half})
  add_test(NAME ${name}
    COMMAND Python3::Interpreter -m fault_check run --profile short --half ${half}
            --programs ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${sanitizer_option}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES SKIP_RETURN_CODE 77 TIMEOUT 1800 PROCESSORS 2 COST 1000)
endforeach()
