// Fits the primes of each level, and the scale of each node, to the noise that the node may add.
//
// It works from the outputs backward. Each level gets the fewest limbs, and then the fewest bits,
// with which all of its products reach their least scales. What a level has to spare goes to the
// scales of its operands, so a rescale may remove any number of bits, or none.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compiler/analysis/noise_allocation.h"
#include "compiler/passes/scale_assignment.h"

namespace keylease::compiler {

// The role and the data primes of an available key.
struct KeyBasis {
  v1::KeyRole role = v1::KEY_ROLE_UNSPECIFIED;
  ckks::PrimeSet primes;
};

// Returns no value if the pool has too few bits. Unless `key_bases` is empty, each level with a key
// switch takes the primes of a key with that role.
std::optional<ScaleAssignment> FitScales(const Graph& graph, const ckks::Parameters& parameters,
                                         std::span<const NodeLimits> limits,
                                         std::span<const KeyBasis> key_bases, WorkBudget& budget);

}  // namespace keylease::compiler
