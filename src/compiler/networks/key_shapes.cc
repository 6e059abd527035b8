#include "compiler/networks/key_shapes.h"

#include <array>

namespace keylease::compiler {
namespace {

using ckks::PrimeSet;

constexpr std::array<size_t, 5> kRelinearizationLevels = {8, 12, 16, 20, kMaxNetworkLevel};
// The full set has faster rotation keys up to this level.
constexpr size_t kLowRotationLevel = 12;
// Of the variance of the division that follows a key switch.
constexpr double kKeyVarianceShare = 1.0 / 64;

}  // namespace

NetworkKeyShapes::NetworkKeyShapes(const ckks::Parameters& parameters, NetworkKeySet key_set)
    : parameters_(parameters),
      settings_((key_set == NetworkKeySet::kFull
                     ? ckks::GetDefaultBootstrapSettings
                     : ckks::GetCompactBootstrapSettings)(parameters.GetRingDegree())) {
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
  rotation_shapes_[kMaxNetworkLevel] = select_shape(kMaxNetworkLevel, kMaxNetworkLevel);
  if (key_set == NetworkKeySet::kFull) {
    rotation_shapes_[kLowRotationLevel] = select_shape(kLowRotationLevel, kLowRotationLevel);
  }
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
