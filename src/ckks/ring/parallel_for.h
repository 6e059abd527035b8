// Loops that a caller may spread over its threads.
#pragma once

#include <cstddef>
#include <functional>

#include "ckks/ring/basis.h"

namespace keylease::ckks {

// Calls body(index) for each index in [0, count), on any threads, and returns when all are done.
using ParallelFor = std::function<void(size_t count, const std::function<void(size_t)>& body)>;

// Runs body(index) for each index below `count`, on this thread if `parallel_for` is empty.
template <typename Body>
void RunLoop(const ParallelFor& parallel_for, size_t count, const Body& body) {
  if (parallel_for && count > 1) return parallel_for(count, std::cref(body));
  for (size_t index = 0; index < count; ++index) body(index);
}

// The same for each index in `primes`.
template <typename Body>
void ForEachPrime(const ParallelFor& parallel_for, PrimeSet primes, const Body& body) {
  RunLoop(parallel_for, primes.GetCount(), [&](size_t position) { body(primes.GetAt(position)); });
}

}  // namespace keylease::ckks
