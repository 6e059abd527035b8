# Language standard, optimization, compiler cache, linker and sanitizers.

if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  message(FATAL_ERROR "GCC ${CMAKE_CXX_COMPILER_VERSION} miscompiles C++20 coroutines. "
                      "Delete ${PROJECT_BINARY_DIR} and configure again, which selects Clang 19.")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
# Directories with arithmetic kernels raise this to -O3.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG")

# Clang 18 changed the mangling of templates that Debian's Abseil exports.
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 18)
  add_compile_options($<$<COMPILE_LANGUAGE:CXX>:-fclang-abi-compat=17>)
endif()

# libstdc++ 12 calls its own deprecated get_temporary_buffer in std::stable_sort.
add_compile_options(-Wno-deprecated-declarations)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${PROJECT_SOURCE_DIR}/scripts/launch_compiler.sh)
endif()

# Imported targets name libraries that nothing uses, which a wheel would then need.
add_link_options(LINKER:--as-needed)
find_program(MOLD_PROGRAM mold)
if(MOLD_PROGRAM)
  add_link_options(-fuse-ld=mold)
endif()

if(KEYLEASE_SANITIZER)
  # Instrumented code is slow to optimize, and inlining hides frames from a report.
  set(CMAKE_CXX_FLAGS_RELEASE "-Og -DNDEBUG")
  add_compile_options(-fsanitize=${KEYLEASE_SANITIZER} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -g1)
  add_link_options(-fsanitize=${KEYLEASE_SANITIZER})
endif()

# Every program links this library first, although it uses none of its symbols directly.
if(KEYLEASE_SANITIZER STREQUAL thread)
  add_library(keylease_library_annotations SHARED tests/sanitizers/library_annotations.cc)
  # As a dependency of every library it would come last on the command line, but options come first.
  add_link_options(LINKER:--no-as-needed $<TARGET_FILE:keylease_library_annotations>)
  link_libraries(keylease_library_annotations)
endif()
