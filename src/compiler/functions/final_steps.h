// The steps that the client applies to a circuit's decrypted outputs: a final link or softmax, and
// a clamp to the range of the exact result. See journal/decisions/final-link-on-client.md.
#pragma once

#include <optional>
#include <vector>

#include "compiler/compiler.h"
#include "compiler/frontend/circuit.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::compiler {

// Per output and element, an interval that contains the exact value. Empty if the analysis fails
// or takes too much work. `circuit` is as FuseFunctions requires.
std::vector<std::vector<Interval>> ProveOutputRanges(const Circuit& circuit,
                                                     const CompileOptions& options);

// Whether an output is a quotient that `has_client_division` may leave to the client.
bool HasFinalDivision(const Circuit& circuit);

// Divides a circuit between the workers and the client. Not thread-safe.
class FinalSteps {
 public:
  explicit FinalSteps(CompileOptions options) : options_(std::move(options)) {}

  // Returns what the workers compute. A link's output becomes the link's argument times a bound of
  // its slope, so it may have the error that the result may have. Further terms and divisors become
  // further outputs. The result is as FuseFunctions requires. Call it once.
  Circuit RemoveFrom(Circuit circuit);

  // `plan` was compiled from `circuit`, which RemoveFrom has returned.
  void AddToPlan(const Circuit& circuit, v1::Plan& plan);

 private:
  // These change nothing unless the client can apply the end of that output.
  void RemoveLinks(Circuit& circuit, size_t output_index);
  void RemoveDivision(Circuit& circuit, size_t output_index);
  void RemoveMedian(Circuit& circuit, size_t output_index);
  // Appends an output that only a link reads, and returns its index.
  size_t AddOperandOutput(Circuit& circuit, CircuitNode node);
  // The output's range per column, as far as it is tighter than what `plan` states.
  std::vector<Interval> FindLimits(const Circuit& circuit, const v1::Plan& plan, int output_index);

  const CompileOptions options_;
  // Per output, operands of links included.
  std::vector<std::optional<v1::OutputLink>> links_;
  // Per output of the original circuit.
  std::vector<Interval> declared_ranges_;
  std::vector<bool> applies_softmax_;
  int range_analysis_count_ = 0;
  // From ProveOutputRanges, once it is needed.
  std::optional<std::vector<std::vector<Interval>>> proved_ranges_;
};

}  // namespace keylease::compiler
