// The parameter sets that have names.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "ckks/ring/parameters.h"

namespace keylease::ckks {

// The pools from which `auto` selects one per plan, by ascending ring degree. Each is within the
// 2024 security guidelines for 128 bits as a whole, so any subset of its primes is too.
std::span<const Parameters> GetCatalog(RingType ring_type = RingType::kCyclotomic);

// The pool for plans with a bootstrap. It has the catalog's security, and `auto` has keys in it,
// but no plan without a bootstrap selects it.
const Parameters& GetBootstrapPool();

// The definition of a set that Parameters::FromName knows. Stored keys depend on these values.
struct BuiltInSet {
  std::string name;
  size_t ring_degree;
  std::vector<int> bit_sizes;
  bool is_catalog_pool = false;
  RingType ring_type = RingType::kCyclotomic;
};

std::span<const BuiltInSet> GetBuiltInSets();

}  // namespace keylease::ckks
