// Exact conversion of coefficients from one set of primes to another.
#pragma once

#include "ckks/ring/parallel_for.h"
#include "ckks/ring/polynomial.h"

namespace keylease::ckks {

// What the inverse NTT modulo one prime of `divisor` multiplies by, for ConvertBasis.
uint64_t GetConversionFactor(const Context& context, PrimeSet divisor, size_t prime_index);

// `scaled` holds centered coefficients times their GetConversionFactor, modulo primes with the
// product D. Returns the coefficients modulo `targets` of one integer polynomial with the unscaled
// residues, as LimbKernels::SumRows writes them. Its magnitude is at most D (1/2 + 2^-19). It is
// the remainder `trace`.
Polynomial ConvertBasis(const Context& context, const ParallelFor& parallel_for,
                        const Polynomial& scaled, PrimeSet targets, const Trace& trace = {});

}  // namespace keylease::ckks
