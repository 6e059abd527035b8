# Precompiles precompiled_headers.h. target_precompile_headers would record the checkout's path in
# the result, and checkouts could then share no object. See journal/decisions/ci-time.md.

# Adds the precompiled header `name`. The remaining arguments are compiler options.
function(keylease_add_precompiled_header name)
  set(source ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/precompiled_headers.h)
  set(output ${PROJECT_BINARY_DIR}/${name}.pch)
  string(TOUPPER ${CMAKE_BUILD_TYPE} build_type)
  separate_arguments(flags UNIX_COMMAND "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_${build_type}}")
  get_directory_property(directory_options COMPILE_OPTIONS)
  list(TRANSFORM directory_options REPLACE "^\\$<\\$<COMPILE_LANGUAGE:CXX>:(.*)>$" "\\1")
  add_custom_command(OUTPUT ${output}
    COMMAND ${CMAKE_CXX_COMPILER} ${flags} ${directory_options} ${ARGN}
            -std=c++${CMAKE_CXX_STANDARD} -fPIC -ffp-contract=off -fpch-instantiate-templates
            -Xclang -fno-pch-timestamp -MD -MF ${output}.d -x c++-header - -o ${output} < ${source}
    WORKING_DIRECTORY / DEPENDS ${source} DEPFILE ${output}.d VERBATIM)
  add_custom_target(${name}_precompiled_header DEPENDS ${output})
endfunction()

# Compiles `target`, whose sources are the remaining arguments, with the precompiled header `name`.
# The arithmetic is exempt, because its options differ from the header's. The compiler and its tests
# take a variant with bounds checks.
function(keylease_use_precompiled_header target name)
  if(NOT TARGET ${name}_precompiled_header OR target STREQUAL keylease_ckks)
    return()
  endif()
  if(target MATCHES "^(keylease_)?compiler")
    set(name checked_${name})
  endif()
  set(path ${PROJECT_BINARY_DIR}/${name}.pch)
  add_dependencies(${target} ${name}_precompiled_header)
  set_property(SOURCE ${ARGN} APPEND PROPERTY OBJECT_DEPENDS ${path})
  # An executable's -fPIE would differ from the header's -fPIC.
  set_target_properties(${target} PROPERTIES POSITION_INDEPENDENT_CODE OFF)
  target_compile_options(${target} PRIVATE -fPIC "SHELL:-include-pch \"${path}\"")
endfunction()

if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  keylease_add_precompiled_header(library)
  keylease_add_precompiled_header(checked_library -D_GLIBCXX_ASSERTIONS)
  if(KEYLEASE_BUILD_TESTS)
    set(test_options -DKEYLEASE_PRECOMPILE_GMOCK -DGTEST_HAS_PTHREAD=1)
    keylease_add_precompiled_header(test ${test_options})
    keylease_add_precompiled_header(checked_test ${test_options} -D_GLIBCXX_ASSERTIONS)
  endif()
endif()
