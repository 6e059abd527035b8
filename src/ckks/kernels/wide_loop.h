// Lets the compiler use AVX2 for a portable loop.
#pragma once

#include "ckks/kernels/pipeline.h"

// Precedes a loop in which no iteration writes what another reads or writes.
#ifdef __clang__
#define KL_INDEPENDENT_ITERATIONS _Pragma("clang loop vectorize(assume_safety) interleave(disable)")
#else
#define KL_INDEPENDENT_ITERATIONS _Pragma("GCC ivdep")
#endif

namespace keylease::ckks {

#ifdef __x86_64__
// Without FMA, so that floating-point results are the same on every processor.
template <typename Loop>
[[gnu::target("avx2,bmi2"), gnu::noinline]] auto RunWithAvx2(const Loop& loop) {
  // No store can alias the captures of a copy, so they stay in registers.
  const Loop copy = loop;
  return copy();
}
#endif

// Returns loop(), compiled for the widest vectors that the processor has, up to AVX2. `loop` must
// be a lambda with KL_INLINE, and only the code that is inlined into it gains.
template <typename Loop>
auto RunWideLoop(const Loop& loop) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return RunWithAvx2(loop);
#endif
  return loop();
}

}  // namespace keylease::ckks
