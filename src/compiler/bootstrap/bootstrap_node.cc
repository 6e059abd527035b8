#include "compiler/bootstrap/bootstrap_node.h"

namespace keylease::compiler {
namespace {

// At this ratio, the arcsine's error is a fifth of the noise's bound. It is 2^-4.5.
constexpr size_t kArcsineDegree = 7;
constexpr double kMessageRatio = 0x1.6ap-5;
// The ideal value takes this much of ckks::kMaxBootstrapOperand, and its error may take the rest.
constexpr double kIdealMagnitude = 1.1;
constexpr uint64_t kCertificateWork = 8'000'000;

// The value that the bootstrap reads as 1.
double GetUnit(const GraphNode& node) {
  return std::max(node.magnitude, 0x1p-60) / kIdealMagnitude;
}

}  // namespace

absl::StatusOr<ckks::BootstrapDesign> DesignBootstrapNode(const ckks::Parameters& parameters,
                                                          const GraphNode& node,
                                                          const BootstrapCall& call) {
  return ckks::DesignBootstrap(parameters,
                               ckks::GetDefaultBootstrapSettings(parameters.GetRingDegree()),
                               {.output_prime_count = call.output_level,
                                .arcsine_degree = kArcsineDegree,
                                .message_ratio = kMessageRatio,
                                .input_scale = call.input_scale * GetUnit(node),
                                .output_scale = call.output_scale * GetUnit(node)});
}

double GetMaxBootstrapOperand(const GraphNode& node) {
  // The factor covers the rounding of the scale.
  return ckks::kMaxBootstrapOperand * (1 - 0x1p-40) * GetUnit(node);
}

// plan::ComputeSafeOutputCount has the factor N for the main secret's N coefficients, which does
// not apply to the sparse secret.
double GetWeightedVariance(const ckks::Parameters& parameters, const ckks::BootstrapError& error) {
  return error.variance +
         2 * parameters.GetRingDegree() * error.sparse_secret_stddev * error.sparse_secret_stddev;
}

ErrorSite BoundBootstrapNode(const ckks::Parameters& parameters, const GraphNode& node,
                             const ckks::BootstrapDesign& design, WorkBudget& budget) {
  budget.Charge(kCertificateWork);
  const ckks::BootstrapError error = ckks::BoundBootstrapError(parameters, design);
  const double unit = GetUnit(node);
  ErrorSite site{.added_error = ErrorBound::FromSource(kBootstrapping, unit * error.GetBound()),
                 .added_variance = unit * unit * GetWeightedVariance(parameters, error)};
  // Both scales are rounded products with the unit.
  site.added_error.parts[kFloatingPoint] = 2 * kUnitRoundoff * GetMaxBootstrapOperand(node);
  return site;
}

}  // namespace keylease::compiler
