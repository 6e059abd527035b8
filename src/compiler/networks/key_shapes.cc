#include "compiler/networks/key_shapes.h"

#include <array>

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

constexpr std::array<size_t, 5> kRelinearizationLevels = {8, 12, 16, 20, kMaxNetworkLevel};
constexpr std::array<size_t, 2> kRotationLevels = {12, kMaxNetworkLevel};
// Of the variance of the division that follows a key switch.
constexpr double kKeyVarianceShare = 1.0 / 64;

}  // namespace

NetworkKeyShapes::NetworkKeyShapes(const ckks::Parameters& parameters) : parameters_(parameters) {
  const auto select_shape = [&](size_t level, size_t kept_level) {
    const PrimeSet data = PrimeSet::MakePrefix(level);
    const PrimeSet kept = PrimeSet::MakePrefix(kept_level);
    const double divisor = ckks::GetScaleFactor(parameters, kept, data);
    const double variance = kKeyVarianceShare * ckks::GetRoundingVariance(parameters);
    return ckks::SelectKeySwitchShape(parameters, data, kept, variance * divisor * divisor, 1)
        .value();
  };
  for (const size_t level : kRelinearizationLevels) {
    relinearization_shapes_[level] = select_shape(level, level - 1);
  }
  for (const size_t level : kRotationLevels) rotation_shapes_[level] = select_shape(level, level);
}

SwitchMethod NetworkKeyShapes::GetRotationMethod(size_t level) const {
  return {parameters_, PrimeSet::MakePrefix(level), rotation_shapes_.lower_bound(level)->second};
}

Noise NetworkKeyShapes::GetRelinearizationNoise(size_t level) const {
  return GetNoise(level, GetRelinearizationShape(level));
}

Noise NetworkKeyShapes::GetRotationNoise(size_t level) const {
  return GetNoise(level, rotation_shapes_.lower_bound(level)->second);
}

Noise NetworkKeyShapes::GetNoise(size_t level, const ckks::KeySwitchShape& shape) const {
  const SwitchMethod method(parameters_, PrimeSet::MakePrefix(level), shape);
  return NoiseModel(parameters_)
      .GetKeyNoise(method.MakeKey(v1::KEY_ROLE_ROTATION), method.GetShape());
}

}  // namespace keylease::compiler
