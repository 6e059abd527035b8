#include "compiler/passes/acceptance.h"

#include "base/identifiers.h"
#include "compiler/frontend/json_fields.h"
#include "plan/noise_budget.h"

namespace keylease::compiler {
namespace {

constexpr std::string_view kUnboundedNoiseCause =
    "its noise may overflow the modulus or leave the polynomial's domain";

double GetFloodingStddev(const Circuit& circuit, const OutputError& output) {
  return plan::GetFloodingFactor(circuit.max_published_outputs) * output.noise_bound;
}

std::string DescribeShortfall(const Circuit& circuit, const OutputError& output,
                              double flooding_stddev, double added_stddev, size_t ring_degree) {
  if (output.rounding_gap > 0) {
    return fmt::format("its error is up to {:.3g}, but exact rounding needs less than {:.3g}",
                       output.error.GetTotal(), output.rounding_gap);
  }
  if (added_stddev == 0) {
    const auto& parts = output.error.parts;
    return fmt::format(
        "its error is up to {:.3g} before rounding, mostly from {}", output.error.GetTotal(),
        kErrorSourceNames[std::max_element(parts.begin(), parts.end()) - parts.begin()]);
  }
  if (added_stddev < flooding_stddev) {
    return fmt::format(
        "flooding {} published outputs takes noise of up to {:.3g}; lower max_published_outputs",
        circuit.max_published_outputs, plan::kMaxAddedNoiseStddevs * flooding_stddev);
  }
  return fmt::format(
      "the noise that it leaves room for gives a safe output count of {:.3g}, below the required "
      "{:.3g}",
      plan::ComputeSafeOutputCount(ring_degree, added_stddev, output.noise_stddev),
      plan::kMinSafeOutputCount);
}

}  // namespace

bool HasUnboundedNoise(const absl::Status& refusal) {
  return std::string(refusal.message()).find(kUnboundedNoiseCause) != std::string::npos;
}

bool IsAcceptable(const Circuit& circuit, const OutputError& output, size_t ring_degree) {
  if (output.rounding_gap > 0) return output.error.GetTotal() < output.rounding_gap;
  const double added_stddev =
      plan::SelectAddedNoise(circuit.max_error, output.error.GetTotal()).stddev;
  return added_stddev >= GetFloodingStddev(circuit, output) &&
         plan::ComputeSafeOutputCount(ring_degree, added_stddev, output.noise_stddev) >=
             plan::kMinSafeOutputCount;
}

std::optional<Rejection> FindRejection(const Circuit& circuit, const Graph& graph,
                                       const Verification& verification,
                                       const ckks::Parameters& parameters) {
  const auto make_error = [&](size_t node_index, std::string_view cause) {
    return MakeCircuitError(
        "node {} cannot meet max_error {}: with the {} limbs of parameter set {}, {}",
        QuoteText(circuit.nodes[node_index].name), circuit.max_error, parameters.GetMaxLimbCount(),
        parameters.GetName(), cause);
  };
  if (verification.unbounded_node) {
    return Rejection{
        make_error(graph.nodes[*verification.unbounded_node].source, kUnboundedNoiseCause),
        INFINITY};
  }
  const size_t ring_degree = parameters.GetRingDegree();
  for (size_t index = 0; index < verification.outputs.size(); ++index) {
    const OutputError& output = verification.outputs[index];
    if (IsAcceptable(circuit, output, ring_degree)) continue;
    const double bound = output.error.GetTotal();
    const double added_stddev = plan::SelectAddedNoise(circuit.max_error, bound).stddev;
    const double flooding_stddev = GetFloodingStddev(circuit, output);
    const double needed_stddev = std::max(
        flooding_stddev, output.noise_stddev * std::sqrt(plan::kMinSafeOutputCount / ring_degree));
    return Rejection{
        make_error(circuit.outputs[index],
                   DescribeShortfall(circuit, output, flooding_stddev, added_stddev, ring_degree)),
        bound + plan::kMaxAddedNoiseStddevs * needed_stddev};
  }
  return std::nullopt;
}

}  // namespace keylease::compiler
