// The shapes of a network's keys. They depend only on the ring and on one of two sets, so networks
// share their keys.
#pragma once

#include <map>

#include "ckks/bootstrap/bootstrap_settings.h"
#include "compiler/analysis/noise_model.h"
#include "compiler/passes/switch_method.h"

namespace keylease::compiler {

// A level is a count of primes from the start of the pool.
inline constexpr size_t kMaxNetworkLevel = 24;

enum class NetworkKeySet {
  // Its bootstraps are those of all other circuits.
  kFull,
  // Smaller, for bootstraps that give fewer levels.
  kCompact,
};

class NetworkKeyShapes {
 public:
  // Requires a ring for which ckks::IsBootstrapRing holds. It must outlive this.
  explicit NetworkKeyShapes(const ckks::Parameters& parameters,
                            NetworkKeySet key_set = NetworkKeySet::kFull);

  const ckks::Parameters& GetParameters() const { return parameters_; }
  const ckks::BootstrapSettings& GetBootstrapSettings() const { return settings_; }
  // The most that a bootstrap to the sine gives.
  size_t GetMaxSineLevel() const { return settings_.max_output_prime_count; }
  // For a product on `level` that a rescale follows.
  const ckks::KeySwitchShape& GetRelinearizationShape(size_t level) const {
    return relinearization_shapes_.lower_bound(level)->second;
  }
  // Also of the conjugation.
  SwitchMethod GetRotationMethod(size_t level) const;

  // These are without the division by the special primes.
  Noise GetRelinearizationNoise(size_t level) const;
  Noise GetRotationNoise(size_t level) const;

 private:
  Noise GetNoise(size_t level, const ckks::KeySwitchShape& shape) const;

  const ckks::Parameters& parameters_;
  const ckks::BootstrapSettings settings_;
  // By the highest level that each serves.
  std::map<size_t, ckks::KeySwitchShape> relinearization_shapes_;
  std::map<size_t, ckks::KeySwitchShape> rotation_shapes_;
};

}  // namespace keylease::compiler
