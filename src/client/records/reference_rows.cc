#include "client/records/reference_rows.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/status.h"

namespace keylease::client {

absl::StatusOr<std::vector<double>> EvaluateReferenceRows(
    const compiler::Circuit& circuit, const std::vector<compiler::Records>& inputs) {
  KL_ASSIGN_OR_RETURN(const std::vector<compiler::Records> outputs,
                      compiler::EvaluateCircuit(circuit, inputs));
  const auto get_width = [&](size_t output) {
    return circuit.nodes[circuit.outputs[output]].GetColumnCount();
  };
  std::vector<double> rows;
  for (size_t row = 0; row < outputs[0].size() / get_width(0); ++row) {
    for (size_t output = 0; output < outputs.size(); ++output) {
      const auto begin = outputs[output].begin() + row * get_width(output);
      rows.insert(rows.end(), begin, begin + get_width(output));
    }
  }
  return rows;
}

void MeasuredError::AddRows(const v1::Plan& plan, std::span<const double> actual,
                            std::span<const double> expected) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  if (actual.size() != expected.size()) {
    absolute = bound_fraction = kInfinity;
    return;
  }
  for (size_t index = 0; index < actual.size();) {
    for (const v1::PlanOutput& output : plan.outputs()) {
      for (int column = 0; column < output.columns_size(); ++column, ++index) {
        const double difference = std::abs(actual[index] - expected[index]);
        const double error = std::isnan(difference) ? kInfinity : difference;
        absolute = std::max(absolute, error);
        bound_fraction = std::max(bound_fraction, error / output.error_bound());
      }
    }
  }
}

}  // namespace keylease::client
