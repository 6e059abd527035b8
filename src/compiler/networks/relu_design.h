// One ReLU as data: z times a step function of z, which is a composition of odd polynomials and the
// sines of bootstraps. Only the step is bootstrapped. z waits on its own level, so no sine has to
// be undone, and a bootstrap's error counts only as far as it moves the step.
#pragma once

#include <map>
#include <vector>

#include "ckks/bootstrap/bootstrap_design.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// A bootstrap to the sine reads the first of these levels, and gives at most the second.
inline constexpr size_t kSineInputLevel = 4;
inline constexpr size_t kMaxSineLevel = 16;
// Of the argument of a ReLU, and of each of its polynomials. A square keeps it.
inline constexpr double kArgumentScale = 0x1p51;
// Bounds the real part of a ReLU's argument with its error.
inline constexpr double kMaxReluArgument = 0.98;

struct ReluLevels {
  size_t GetArgumentLevel() const { return segment_levels.front(); }
  // The level on which a segment ends.
  size_t GetEndLevel(size_t segment_index) const {
    return segment_index + 1 == segment_levels.size() ? product_level : kSineInputLevel;
  }

  // Where each segment of the step starts. A bootstrap precedes all but the first.
  std::vector<size_t> segment_levels;
  // Of the product with the argument. The result is one level lower.
  size_t product_level = 0;

  auto operator<=>(const ReluLevels&) const = default;
};

struct StepStage {
  // Odd. The program of the last stage adds 1 / 2 to it.
  ChebyshevSeries series;
  ckks::PolynomialProgram program;
};

struct StepSegment {
  // For one operand and for two. Empty in the first segment.
  std::vector<ckks::BootstrapDesign> bootstraps;
  std::vector<StepStage> stages;
};

struct ReluDesign {
  ReluLevels levels;
  std::vector<StepSegment> segments;
  // Of the product before its rescale, and of the result.
  double product_scale = 0;
  double result_scale = 0;
};

// About the bits of precision that the polynomials of such a ReLU reach, without noise.
double EstimateReluBits(const ReluLevels& levels);

// Shares its polynomials among the designs. Not thread-safe.
class ReluDesigner {
 public:
  // Requires a ring for which ckks::IsBootstrapRing holds. Both arguments must outlive this.
  ReluDesigner(const ckks::Parameters& parameters, WorkBudget& budget)
      : parameters_(parameters), budget_(budget) {}

  // The last segment needs at least three levels.
  absl::StatusOr<ReluDesign> Design(const ReluLevels& levels);

 private:
  // An odd polynomial that maps [gap, 1] to about [ratio, 1].
  struct SignStage {
    ChebyshevSeries series;
    double gap = 0;
    double ratio = 0;
  };

  // The one with the narrowest gap that has at least `min_ratio`.
  const SignStage& FindStage(size_t depth, double min_ratio);

  const ckks::Parameters& parameters_;
  WorkBudget& budget_;
  // By depth and the index of the gap.
  std::map<std::pair<size_t, int>, SignStage> stages_;
};

}  // namespace keylease::compiler
