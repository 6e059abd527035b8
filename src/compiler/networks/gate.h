// An activation as data. It is one or more gates, each of which multiplies its argument by a factor
// that it computes from that argument. Only the factor is bootstrapped. The argument waits on its
// own level, so no sine has to be undone, and a bootstrap's error counts only as far as it moves
// the factor.
#pragma once

#include <optional>
#include <vector>

#include "ckks/bootstrap/bootstrap_design.h"
#include "ckks/bootstrap/polynomial_error.h"
#include "compiler/analysis/chebyshev.h"
#include "compiler/networks/key_shapes.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// What a bootstrap reads.
inline constexpr size_t kSineInputLevel = 4;
// The last product, and the last layer, take a level each.
inline constexpr size_t kMinProductLevel = 3;
// An input's range may be narrow and far from zero, so its weights may be large. The first layer
// divides by this many primes, and every other layer by one.
inline constexpr size_t kInputRescaleCount = 2;
inline constexpr size_t kMaxArgumentLevel = kMaxNetworkLevel - kInputRescaleCount;

// Of the argument of a gate, and of each of its polynomials. A square keeps it.
inline constexpr double kArgumentScale = 0x1p51;
inline constexpr double kFactorScale = 0x1p50;
// Bound the real and the imaginary part of an activation's argument with its error.
inline constexpr double kMaxGateArgument = 0.98;
inline constexpr double kMaxImaginaryPart = 0x1p-29;

struct GateLevels {
  size_t GetArgumentLevel() const { return segment_levels.front(); }
  // The level on which a segment ends.
  size_t GetEndLevel(size_t segment_index) const {
    return segment_index + 1 == segment_levels.size() ? product_level : kSineInputLevel;
  }

  // Where each segment of the factor starts. A bootstrap precedes all but the first.
  std::vector<size_t> segment_levels;
  // Of the product with the argument. The result is one level lower.
  size_t product_level = 0;

  auto operator<=>(const GateLevels&) const = default;
};

struct StepStage {
  // That of a ReLU is odd, and the program of its last stage adds 1 / 2 to it.
  ChebyshevSeries series;
  ckks::PolynomialProgram program;
};

struct StepSegment {
  // For one operand and for two. Empty in the first segment.
  std::vector<ckks::BootstrapDesign> bootstraps;
  std::vector<StepStage> stages;
};

struct GateDesign {
  GateLevels levels;
  std::vector<StepSegment> segments;
  // Of the product before its rescale, and of the result.
  double product_scale = 0;
  double result_scale = 0;
  // Set in a normalization, whose factor is computed from the sum of the squares of all positions:
  // from this plus the real part of that sum, read at kArgumentScale after one rescale.
  std::optional<double> square_sum_offset;
  // Whether the factor is the sum over all positions, and their conjugates, of the last stage.
  bool sums_factor = false;
};

// For a decrypted argument that is in range. For a normalization the bounds are on Euclidean norms
// over all positions, and the variance holds in every direction.
struct ActivationError {
  // Contains the real part of the result, less the exact activation of the argument's real part.
  Interval offsets;
  // The radius of that interval without any noise, for the report.
  double approximation_bound = 0;
  // Bounds the magnitude of the complex result, also after a shift to the center of `offsets`.
  double magnitude = 0;
  // Contains the derivative of the result by the argument. Not set for a normalization.
  Interval slopes;
  // Twice the variance that it adds to the real part, as GetWeightedVariance weights it.
  double variance = 0;
  // Bounds a further error that may be any function of all earlier noise.
  double ripple = 0;
};

struct CertifiedActivation {
  size_t CountBootstraps() const;

  std::vector<GateDesign> gates;
  ActivationError error;
};

// One way to compute a layer's activation, with estimates.
struct ActivationOption {
  double GetCost(size_t ciphertext_count) const;

  std::vector<GateLevels> gates;
  // Of each unit, or in the Euclidean norm for a normalization.
  double error = 0;
  // Relative to the time of one level of a polynomial on one prime.
  double ciphertext_cost = 0;
  // A bootstrap's transforms serve two ciphertexts.
  double pair_cost = 0;
};

void AddBootstrapCost(size_t output_level, ActivationOption& option);
// Of one series of `depth` levels.
void AddSeriesCost(size_t result_level, size_t depth, ActivationOption& option);
// Those that no cheaper one with the same first and last level beats.
std::vector<ActivationOption> SelectEfficientOptions(std::vector<ActivationOption> options);

// Its argument has kArgumentScale.
ckks::PolynomialProgram BuildStageProgram(const ckks::Parameters& parameters,
                                          const ChebyshevSeries& series, size_t result_level,
                                          size_t depth, double scale);
// By node of `program`, with none for the argument.
std::vector<ckks::SlotError> ListNodeNoise(const NetworkKeyShapes& keys,
                                           const ckks::PolynomialProgram& program);
// Of the relinearization and the rescale of a gate's product.
ckks::SlotError GetProductNoise(const NetworkKeyShapes& keys, const GateDesign& gate);

// For one operand and for two.
absl::StatusOr<std::vector<ckks::BootstrapDesign>> DesignBootstraps(const NetworkKeyShapes& keys,
                                                                    ckks::BootstrapOptions options);
// From kArgumentScale to kArgumentScale.
absl::StatusOr<std::vector<ckks::BootstrapDesign>> DesignSines(const NetworkKeyShapes& keys,
                                                               size_t level, double message_ratio,
                                                               double amplitude = 1);
// What any of them adds, with the variance as GetWeightedVariance weights it.
ckks::SlotError BoundBootstrapNoise(const ckks::Parameters& parameters,
                                    std::span<const ckks::BootstrapDesign> designs);

// Of one certificate of a bootstrap, or of a stage of at most degree 63.
inline constexpr uint64_t kCertificateWork = 8'000'000;
// Of the fit and the certificate of a series of `depth` levels.
inline uint64_t EstimateSeriesWork(size_t depth) {
  return kCertificateWork + (uint64_t{100} << 2 * depth);
}

}  // namespace keylease::compiler
