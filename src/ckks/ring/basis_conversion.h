// Exact conversion of coefficients from one set of primes to another.
#pragma once

#include "ckks/ring/parallel_for.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

// `coefficients` holds centered coefficients, as InverseNtt writes them, modulo primes with the
// product D. Returns the canonical coefficients modulo `targets` of one integer polynomial with
// those residues. Its magnitude is at most D (1/2 + 2^-19). It is the remainder `trace`.
Polynomial ConvertBasis(const Context& context, const ParallelFor& parallel_for,
                        const Polynomial& coefficients, PrimeSet targets, const Trace& trace = {});

}  // namespace keylease::ckks
