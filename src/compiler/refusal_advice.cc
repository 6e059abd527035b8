// Finds the parameters or the max_error with which a refused circuit would compile.
#include <cmath>
#include <utility>

#include "base/identifiers.h"
#include "compiler/circuit_compiler.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/functions/expansion.h"

namespace keylease::compiler {
namespace {

constexpr int kSuggestedDecadeCount = 5;

}  // namespace

std::string CircuitCompiler::SuggestParameters(uint64_t record_count) {
  constexpr std::string_view kRemedy = "shorten the circuit, narrow its ranges or raise max_error";
  if (!choice_.GetFixed()) return fmt::format("that is the largest ring, so {}", kRemedy);
  for (const std::string_view name : {"small", "medium", "full", "auto"}) {
    const ckks::ParameterChoice other = *ckks::ParameterChoice::FromName(name);
    if (other == choice_) continue;
    if (CompileForChoice(other, record_count).ok())
      return fmt::format("parameter set {} would do", name);
    if (prepared_.budget.IsExhausted()) return "other parameter sets were not all tried";
  }
  return fmt::format("no other built-in secure parameter set would do, so {}", kRemedy);
}

// Multiplies by ten until the circuit fits, and then tries a fifth and a half of that.
std::optional<double> CircuitCompiler::SuggestMaxError(uint64_t record_count) const {
  Circuit relaxed = circuit_;
  CompileOptions options = options_;
  options.available_keys.reset();
  const auto fits = [&](double max_error) {
    if (options.max_work_units == 0) return false;
    relaxed.max_error = max_error;
    CircuitCompiler compiler(relaxed, choice_, options);
    const bool is_accepted = compiler.CompileForChoice(choice_, record_count).ok();
    options.max_work_units -=
        std::min(options.max_work_units, compiler.prepared_.budget.GetUsedWorkUnits());
    return is_accepted;
  };
  const int first_exponent =
      static_cast<int>(std::floor(std::log10(circuit_.max_error) + 1e-9)) + 1;
  for (int exponent = first_exponent; exponent < first_exponent + kSuggestedDecadeCount;
       ++exponent) {
    const double power = std::pow(10.0, exponent);
    if (!fits(power)) continue;
    for (const double lower : {power / 5, power / 2}) {
      if (lower > circuit_.max_error && fits(lower)) return lower;
    }
    return power;
  }
  return std::nullopt;
}

absl::Status CircuitCompiler::ExplainRefusal(absl::Status status, uint64_t batch_class) {
  const std::string context = "circuit " + QuoteText(circuit_.name);
  if (HasErrorCode(status, ErrorCode::kInvalidCircuit) && !network_refusal_.ok()) {
    return AddContext(network_refusal_, context);
  }
  if (HasErrorCode(status, ErrorCode::kInvalidCircuit) && depends_on_parameters_ &&
      !prepared_.budget.IsExhausted()) {
    // Another parameter set would come with keys of its own.
    auto available_keys = std::exchange(options_.available_keys, std::nullopt);
    status =
        MakeCircuitError("{}; {}", std::string(status.message()), SuggestParameters(batch_class));
    options_.available_keys = std::move(available_keys);
  }
  if (HasErrorCode(status, ErrorCode::kInvalidCircuit) && HasFunctions(circuit_) &&
      !choice_.GetFixed()) {
    if (const std::optional<double> max_error = SuggestMaxError(batch_class)) {
      status = MakeCircuitError("{}; max_error {:g} would fit", std::string(status.message()),
                                *max_error);
    }
  }
  return AddContext(status, context);
}

}  // namespace keylease::compiler
