# Selects Clang 19 before project(), whatever CC and CXX say: GCC 12 miscompiles C++20 coroutines
# without a diagnostic. -DCMAKE_CXX_COMPILER selects another compiler.

if(NOT CMAKE_CXX_COMPILER)
  find_program(CMAKE_CXX_COMPILER clang++-19)
  find_program(CMAKE_C_COMPILER clang-19)
  if(NOT CMAKE_CXX_COMPILER)
    message(FATAL_ERROR "clang++-19 was not found. Run scripts/install_dependencies.sh.")
  endif()
endif()
