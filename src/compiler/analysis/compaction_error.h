// What the rounding of a result's coefficients adds to its verified error.
#pragma once

#include "compiler/analysis/verifier.h"

namespace keylease::compiler {

// A result on one prime, before it is serialized.
struct ResultShape {
  uint64_t prime = 0;
  const ckks::Parameters& parameters;
  double scale = 0;
  bool is_in_coefficients = false;
  // The sum of the squared weights with which the client adds slots.
  double variance_gain = 1;
};

// The variance that rounding to `bit_count` bits adds to one coefficient, at scale 1.
double GetCompactionVariance(uint64_t prime, uint32_t bit_count);

// Returns the error of a result that travels in `format`. Its bound is infinite if the result may
// then overflow the prime.
OutputError AddCompactionError(OutputError output, const ResultShape& shape,
                               const v1::CompactFormat& format);

}  // namespace keylease::compiler
