// Division of polynomials by some of their primes.
#pragma once

#include <span>

#include "ckks/ring/parallel_for.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

// Divides each of `inputs`, which have one basis, by its primes outside `kept`, of which there is
// at least one, and rounds to nearest. Writes the limbs `kept` of `outputs`, which may be `inputs`.
void DivideAndRound(const Context& context, const ParallelFor& parallel_for,
                    std::span<const Polynomial> inputs, PrimeSet kept,
                    std::span<Polynomial> outputs);

}  // namespace keylease::ckks
