// Any text is refused as INVALID_CIRCUIT, or gives a plan whose results are within its bound.
#include "base/status.h"
#include "compiler/compiler.h"
#include "compiler/report.h"
#include "plan/plan.h"
#include "tests/compiler_support/local_runner.h"
#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {
namespace {

// Longer plans are only compiled.
constexpr double kMaxCostMicroseconds = 2000;

absl::Status CompileAndRun(std::string_view text) {
  static const ckks::Parameters kParameters = ckks::Parameters::FromName("model-256").value();
  static compiler::test::LocalRunner runner(kParameters);
  KL_ASSIGN_OR_RETURN(const compiler::Circuit circuit, compiler::ParseCircuit(text));
  // Only the plans for small batches merge.
  KL_ASSIGN_OR_RETURN(const v1::Plan plan,
                      compiler::Compile(circuit, kParameters, {.record_count = text.size() % 2}));
  KL_RETURN_IF_ERROR(plan::ParsePlan(plan.SerializeAsString()).status());
  Require(!compiler::FormatPlanJson(kParameters, plan).dump().empty(), "the report is valid text");
  Require(plan.error_bound() <= circuit.max_error, "the bound is at most max_error");
  if (plan::GetCostMicroseconds(plan) > kMaxCostMicroseconds) return absl::OkStatus();
  std::mt19937_64 random(text.size());
  const auto inputs =
      compiler::test::DrawInputs(circuit, std::min<size_t>(plan.max_records(), 8), random);
  KL_ASSIGN_OR_RETURN(const auto report, runner.Run(circuit, plan, inputs));
  Require(report.bound_fraction <= 1, "every result is within its bound");
  if (plan.merged_plans().empty()) return absl::OkStatus();
  const std::vector jobs = {compiler::test::DrawInputs(circuit, 1, random),
                            compiler::test::DrawInputs(circuit, 1, random)};
  KL_ASSIGN_OR_RETURN(const auto merged_report, runner.RunMerged(circuit, plan, jobs));
  Require(merged_report.bound_fraction <= 1, "every merged result is within its bound");
  return absl::OkStatus();
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const absl::Status status =
      keylease::fuzz::CompileAndRun({reinterpret_cast<const char*>(data), size});
  keylease::fuzz::Require(
      status.ok() || keylease::HasErrorCode(status, keylease::ErrorCode::kInvalidCircuit),
      status.ToString());
  return 0;
}
