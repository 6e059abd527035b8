// A ReLU as one gate. Its factor is a step function, which is a composition of odd polynomials and
// the sines of bootstraps.
#pragma once

#include <map>
#include <vector>

#include "compiler/networks/gate.h"

namespace keylease::compiler {

// About the bits of precision that the polynomials of such a ReLU reach, without noise.
double EstimateReluBits(const GateLevels& levels);

std::vector<ActivationOption> ListReluOptions(size_t max_sine_level);

// Bootstraps to one level share their linear checks, which saves more time than this many further
// primes take. See journal/decisions/segment-checks.md.
inline bool CanShareSineLevel(size_t level, size_t shared_level) {
  constexpr size_t kMaxExcessLevelCount = 4;
  return level <= shared_level && shared_level <= level + kMaxExcessLevelCount;
}

// Shares its polynomials among the designs. Not thread-safe.
class ReluDesigner {
 public:
  // Both arguments must outlive this.
  ReluDesigner(const NetworkKeyShapes& keys, WorkBudget& budget)
      : keys_(keys), parameters_(keys.GetParameters()), budget_(budget) {}

  // The last segment needs at least three levels. A bootstrap gives `shared_level` if
  // CanShareSineLevel, and its segment drops the excess.
  absl::StatusOr<GateDesign> Design(const GateLevels& levels, size_t shared_level = 0);

 private:
  // An odd polynomial that maps [gap, 1] to about [ratio, 1].
  struct SignStage {
    ChebyshevSeries series;
    double gap = 0;
    double ratio = 0;
  };

  // The one with the narrowest gap that has at least `min_ratio`.
  const SignStage& FindStage(size_t depth, double min_ratio);

  const NetworkKeyShapes& keys_;
  const ckks::Parameters& parameters_;
  WorkBudget& budget_;
  // By depth and the index of the gap.
  std::map<std::pair<size_t, int>, SignStage> stages_;
};

}  // namespace keylease::compiler
