cmake_minimum_required(VERSION 3.25)
include(cmake/SelectCompiler.cmake)
project(keylease VERSION 0.5.1 LANGUAGES C CXX)

option(KEYLEASE_BUILD_TESTS "Build the tests" OFF)
set(KEYLEASE_SANITIZER "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")

include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/PrecompiledHeaders.cmake)
include(cmake/Targets.cmake)

# A directory depends only on those before it.
foreach(directory
    proto src/base src/tenancy src/runtime src/net src/migration src/ledger src/ckks src/plan
    src/compiler src/scheduler src/store src/metadata src/coordinator src/gateway src/worker
    src/client src/api src/deployment src/operator bench apps/common apps/keylease-bench
    apps/keylease apps/keyleased python)
  add_subdirectory(${directory})
endforeach()

include(cmake/Packaging.cmake)

if(KEYLEASE_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
