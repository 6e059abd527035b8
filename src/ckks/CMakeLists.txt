pkg_check_modules(GCRYPT REQUIRED IMPORTED_TARGET GLOBAL libgcrypt)
keylease_add_library(ckks keylease_base PkgConfig::GCRYPT)
target_compile_options(keylease_ckks PRIVATE -O3 -ffp-contract=off)

# Only these files may contain vector instructions beyond the baseline. context.cc selects one.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  target_link_libraries(keylease_ckks PRIVATE ${IPSEC_MB_LIBRARY})
  set_source_files_properties(kernels/avx2_kernels.cc PROPERTIES COMPILE_OPTIONS "-mavx2;-mfma")
  set_source_files_properties(kernels/avx512_kernels.cc PROPERTIES COMPILE_OPTIONS
    "-mavx512f;-mavx512dq;-mavx512bw;-mavx512ifma;-mavx512vbmi")
endif()

# Clang otherwise turns some conditional moves of the modular reductions into branches, whose time
# would depend on secrets.
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  target_compile_options(keylease_ckks PRIVATE -mllvm=-x86-cmov-converter=false)
endif()

# Without the threshold, Clang leaves calls inside the NTT passes, which then take up to 1.6 times as
# long. With a sanitizer, optimizing the inlined passes would take many minutes, and the checks
# of each unrolled access through a pointer nearly triple the time. AddressSanitizer still sees them.
set(kernel_sources kernels/avx2_kernels.cc kernels/avx512_kernels.cc kernels/portable_kernels.cc)
if(KEYLEASE_SANITIZER)
  set_property(SOURCE ${kernel_sources} APPEND PROPERTY COMPILE_OPTIONS
    -O1 -fno-sanitize=pointer-overflow,null,alignment,object-size)
elseif(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  set_property(SOURCE ${kernel_sources} APPEND PROPERTY COMPILE_OPTIONS -mllvm=-inline-threshold=10000)
endif()
