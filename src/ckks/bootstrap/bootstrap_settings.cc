#include "ckks/bootstrap/bootstrap_settings.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "ckks/ring/catalog.h"

namespace keylease::ckks {

absl::StatusOr<Parameters> MakeBootstrapRing(size_t ring_degree) {
  std::vector<int> bit_sizes;
  for (const uint64_t prime : GetBootstrapPool().GetPrimes()) {
    bit_sizes.push_back(std::bit_width(prime));
  }
  return Parameters::FromBitSizes(ring_degree, bit_sizes);
}

bool IsBootstrapRing(const Parameters& parameters) {
  const auto count_bits = [](uint64_t prime) { return std::bit_width(prime); };
  return std::ranges::equal(parameters.GetPrimes(), GetBootstrapPool().GetPrimes(), {}, count_bits,
                            count_bits);
}

BootstrapSettings GetDefaultBootstrapSettings(size_t ring_degree) {
  const int slot_bits = std::countr_zero(ring_degree / 2);
  // The bits of one of `count` factors, of which the first are the largest.
  const auto get_share = [&](int index, int count) {
    return (slot_bits + count - 1 - index) / count;
  };
  return {
      .forward_factors = {{get_share(0, 3), 7, 1, 0, -10},
                          {get_share(1, 3), 7, 1, -2, -10},
                          {get_share(2, 3), 7, 1, 2, -10}},
      .raised_factor_bit_count = get_share(0, 4),
      .inverse_factors = {{get_share(1, 4), 5, 2, 2.5, 1},
                          {get_share(2, 4), 5, 2, 0.5, 1},
                          {get_share(3, 4), 4, 1, -3, 1}},
      .reduction_divisor_bits = {50, 62, 60, 57, 50, 58, 50, 50},
      .relinearization_levels = {0, 4},
      .max_output_prime_count = 16,
      .first_factor_scale = 0x1p47,
      .raised_factor_scale = 0x1p49,
      .argument_scale = std::exp2(55.75),
      .arcsine_argument_scale = 0x1p51,
  };
}

BootstrapSettings GetCompactBootstrapSettings(size_t ring_degree) {
  BootstrapSettings settings = GetDefaultBootstrapSettings(ring_degree);
  settings.max_output_prime_count = 13;
  for (FactorSettings& factor : settings.forward_factors) {
    factor.hoisted_count = 3;
    factor.link_count = 2;
  }
  settings.inverse_factors.back().hoisted_count = 2;
  settings.inverse_factors.back().link_count = 2;
  return settings;
}

}  // namespace keylease::ckks
