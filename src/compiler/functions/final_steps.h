// The steps that the client applies to a circuit's decrypted outputs: a final link, and a clamp to
// the range of the exact result. See journal/decisions/final-link-on-client.md.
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

// Divides a circuit between the workers and the client. Not thread-safe.
class FinalSteps {
 public:
  explicit FinalSteps(CompileOptions options) : options_(std::move(options)) {}

  // Returns what the workers compute. A link's output becomes the link's argument times a bound of
  // its slope, so it may have the error that the result may have. `circuit` is as FuseFunctions
  // requires. Call it once.
  Circuit RemoveFrom(Circuit circuit);

  // `plan` was compiled from `circuit`, which RemoveFrom has returned.
  void AddToPlan(const Circuit& circuit, v1::Plan& plan);

 private:
  // The output's range per column, as far as it is tighter than what `plan` states.
  std::vector<Interval> FindLimits(const Circuit& circuit, const v1::Plan& plan, int output_index);

  const CompileOptions options_;
  // Per output.
  std::vector<std::optional<v1::OutputLink>> links_;
  std::vector<Interval> declared_ranges_;
  // From ProveOutputRanges, once it is needed.
  std::optional<std::vector<std::vector<Interval>>> proved_ranges_;
};

// Turns a decrypted column of an output with `link` into its result.
double ApplyLink(const v1::OutputLink& link, double column);

}  // namespace keylease::compiler
