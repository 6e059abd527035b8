// Key shapes for switches whose results are added before one division.
#pragma once

#include <vector>

#include "ckks/keys/key_id.h"

namespace keylease::ckks {

struct SwitchDemand {
  // By how much a digit may exceed the special primes.
  double digit_excess_bits = 0;
  size_t decomposition_count = 0;
  // Hoisted on each decomposition.
  size_t key_count = 0;
};

// One shape per demand on the primes `data`, all with the same special primes, for the least
// estimated time. A digit's primes are consecutive where possible, so that an operand without the
// last of the wide primes has fewer digits. Requires a prime of the pool outside `data`.
std::vector<KeySwitchShape> SelectSharedShapes(const Parameters& parameters, PrimeSet data,
                                               const std::vector<SwitchDemand>& demands);

}  // namespace keylease::ckks
