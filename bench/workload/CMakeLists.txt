# Compiles the scenario files in, so that an installed program knows them by name.
file(GLOB scenario_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/scenarios/*.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scenario_files})
set(scenario_entries "")
foreach(scenario_file ${scenario_files})
  cmake_path(GET scenario_file STEM scenario_name)
  file(READ ${scenario_file} scenario_json)
  string(APPEND scenario_entries "{\"${scenario_name}\", R\"json(${scenario_json})json\"},\n")
endforeach()
file(CONFIGURE OUTPUT built_in_scenarios.inc CONTENT "${scenario_entries}" @ONLY)

keylease_add_library(workload keylease_base)
target_include_directories(keylease_workload SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
