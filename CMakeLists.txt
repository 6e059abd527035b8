cmake_minimum_required(VERSION 3.25)
project(keylease VERSION 0.3.0 LANGUAGES C CXX)

option(KEYLEASE_BUILD_TESTS "Build the tests" OFF)
set(KEYLEASE_SANITIZER "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

# A directory depends only on those before it.
foreach(directory
    proto src/common src/ckks src/compiler src/placement src/metadata src/store src/worker
    src/coordinator src/gateway src/client src/deployment bench src/cli src/daemon python)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

include(cmake/Packaging.cmake)

if(KEYLEASE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
