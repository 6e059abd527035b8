// Other CKKS libraries, each set up as its documentation and its own fastest routines suggest.
#pragma once

#include <memory>

#include "bench/engine/library.h"
#include "ckks/ring/parameters.h"

namespace keylease::bench {

// With the same primes as Keylease.
std::unique_ptr<Library> CreateSealLibrary(const ckks::Parameters& parameters);

// With primes of the same sizes, and as many 50-bit special primes as `digit_count` requires.
std::unique_ptr<Library> CreateOpenFheLibrary(const ckks::Parameters& parameters,
                                              size_t digit_count);

}  // namespace keylease::bench
