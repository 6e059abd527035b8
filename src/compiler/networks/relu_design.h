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

// Shares its polynomials among the designs. Not thread-safe.
class ReluDesigner {
 public:
  // Both arguments must outlive this.
  ReluDesigner(const NetworkKeyShapes& keys, WorkBudget& budget)
      : keys_(keys), parameters_(keys.GetParameters()), budget_(budget) {}

  // The last segment needs at least three levels.
  absl::StatusOr<GateDesign> Design(const GateLevels& levels);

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
