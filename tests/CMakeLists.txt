find_package(GTest REQUIRED)
include(GoogleTest)

# As options of the compiler, the paths would keep checkouts from sharing any object of a test.
file(CONFIGURE OUTPUT include/build_paths.h CONTENT [[
#pragma once
#define KEYLEASE_SOURCE_DIRECTORY "@PROJECT_SOURCE_DIR@"
#define KEYLEASE_PROGRAM_DIRECTORY "@CMAKE_RUNTIME_OUTPUT_DIRECTORY@"
]] @ONLY)

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
