# Functions that turn a directory into a target.

function(keylease_set_target_options target)
  target_compile_options(${target} PRIVATE -Wall -Wextra -Wno-missing-field-initializers
    $<$<CXX_COMPILER_ID:Clang>:-Wthread-safety>)
  target_include_directories(${target} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
endfunction()

# Builds keylease_<name> from every .cc file below the current directory except main.cc.
# The remaining arguments are the libraries that it links.
function(keylease_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(keylease_${name} STATIC ${sources})
  keylease_set_target_options(keylease_${name})
  keylease_use_precompiled_header(keylease_${name} library ${sources})
  target_link_libraries(keylease_${name} PUBLIC ${ARGN})
endfunction()

# Lets the sources of `target` include `output_name`, which has the initializer {"NAME", "CONTENT"},
# for each of the text files in the remaining arguments. NAME has no extension.
function(keylease_embed_files target output_name)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  set(entries "")
  foreach(path ${ARGN})
    cmake_path(GET path STEM name)
    file(READ ${path} content)
    string(APPEND entries "{\"${name}\", R\"embedded(${content})embedded\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT ${output_name} CONTENT "@entries@" @ONLY)
  target_include_directories(${target} SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

# Builds <name>_test from every .cc file in the current directory and registers its test cases.
# The remaining arguments are the libraries that it links, and LIVE if its tests start servers.
# CTest then reserves two cores for each, and `make check` omits them.
function(keylease_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 suite LIVE "" "")
  if(suite_LIVE)
    set(properties LABELS live PROCESSORS 2)
  else()
    set(properties LABELS unit)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  keylease_set_target_options(${name}_test)
  keylease_use_precompiled_header(${name}_test test ${sources})
  target_include_directories(${name}_test SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/tests/include)
  target_link_libraries(${name}_test PRIVATE ${suite_UNPARSED_ARGUMENTS} GTest::gmock_main rapidcheck)
  set_target_properties(${name}_test PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 600 ENVIRONMENT RC_PARAMS=seed=1 ${properties})
endfunction()
