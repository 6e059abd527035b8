#include "ckks/bootstrap/shape_selection.h"

#include <algorithm>
#include <cmath>

#include "ckks/evaluator/operation_figures.h"

namespace keylease::ckks {
namespace {

// Gives each prime to the first digit that has room for it.
KeySwitchShape PackDigits(const Parameters& parameters, const Basis& basis, double excess_bits) {
  const double max_bits = parameters.GetModulusBits(basis.special) + excess_bits;
  KeySwitchShape shape{.special = basis.special};
  for (const size_t index : basis.data) {
    auto digit = std::ranges::find_if(shape.digits, [&](PrimeSet primes) {
      return parameters.GetModulusBits(primes | PrimeSet{index}) <= max_bits;
    });
    if (digit == shape.digits.end()) digit = shape.digits.emplace(digit);
    *digit = *digit | PrimeSet{index};
  }
  return shape;
}

bool MeetsExcess(const Parameters& parameters, const KeySwitchShape& shape, double excess_bits) {
  return std::ranges::all_of(shape.digits, [&](PrimeSet digit) {
    return parameters.GetModulusBits(digit) <=
           parameters.GetModulusBits(shape.special) + excess_bits;
  });
}

}  // namespace

std::vector<KeySwitchShape> SelectSharedShapes(const Parameters& parameters, PrimeSet data,
                                               const std::vector<SwitchDemand>& demands) {
  std::vector<KeySwitchShape> fastest;
  double fastest_microseconds = INFINITY;
  Basis basis{data};
  // A pool lists its widest primes first.
  for (const size_t index : parameters.GetPool() - data) {
    basis.special = basis.special | PrimeSet{index};
    std::vector<KeySwitchShape> shapes;
    double microseconds = 0;
    for (const SwitchDemand& demand : demands) {
      shapes.push_back(PackDigits(parameters, basis, demand.digit_excess_bits));
      if (!MeetsExcess(parameters, shapes.back(), demand.digit_excess_bits))
        microseconds = INFINITY;
      microseconds += demand.decomposition_count *
                      (EstimateKeySwitchMicroseconds(parameters, shapes.back(), demand.key_count) +
                       EstimateDivisionMicroseconds(parameters, basis, data, 2));
    }
    if (microseconds >= fastest_microseconds && std::isfinite(fastest_microseconds)) continue;
    fastest_microseconds = microseconds;
    fastest = std::move(shapes);
  }
  return fastest;
}

}  // namespace keylease::ckks
