// The part of CircuitCompiler that compiles other circuits with the same function.
#include <algorithm>
#include <utility>

#include "compiler/circuit_compiler.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/functions/expansion.h"
#include "compiler/functions/series_lanes.h"
#include "compiler/functions/sibling_functions.h"
#include "compiler/passes/input_repetition.h"
#include "compiler/passes/lowering.h"
#include "compiler/passes/splitting.h"
#include "compiler/plan_preference.h"
#include "plan/plan.h"
#include "plan/task_memory.h"

namespace keylease::compiler {
namespace {

// A larger batch would take more ciphertexts with lanes than their series save.
constexpr uint64_t kMaxSeriesLaneRecordCount = 256;
// Of a job's time with digits to its time without. A smaller gain is not worth further keys.
constexpr double kMaxDigitCostRatio = 0.8;

double GetRequiredKeyBytes(const v1::Plan& plan) {
  return plan::GetKeyBytes(ckks::Parameters::FromProto(plan.parameters()).value(),
                           plan::GetRequiredKeys(plan));
}

}  // namespace

void CircuitCompiler::PrepareRewrite(CircuitCompiler& compiler) const {
  compiler.options_.available_keys = options_.available_keys;
  compiler.options_.merge_search = options_.merge_search;
  compiler.prepared_.budget.Reset();
}

CircuitCompiler::Attempt CircuitCompiler::CompileExpansion(const ckks::ParameterChoice& choice,
                                                           uint64_t record_count) {
  if (!expansion_) {
    const absl::StatusOr<Circuit> circuit =
        ExpandFunctions(circuit_, prepared_.budget, UsesBootstraps(choice_));
    if (!circuit.ok()) {
      expansion_ = circuit.status();
    } else {
      expansion_ = std::make_unique<CircuitCompiler>(*circuit, choice_, options_);
    }
  }
  KL_RETURN_IF_ERROR(expansion_->status());
  CircuitCompiler& compiler = ***expansion_;
  compiler.affine_.reset();
  compiler.is_split_ = is_split_;
  PrepareRewrite(compiler);
  Attempt plan = compiler.CompileForChoice(choice, record_count);
  prepared_.budget.IncludeWork(compiler.prepared_.budget);
  depends_on_parameters_ |= compiler.depends_on_parameters_;
  return plan;
}

std::unique_ptr<CircuitCompiler> CircuitCompiler::MakeRewrite(
    const std::optional<Circuit>& circuit) const {
  if (!circuit) return nullptr;
  CompileOptions options = options_;
  if (!NeedsExpansion(*circuit)) options.max_work_units /= 4;
  auto compiler = std::make_unique<CircuitCompiler>(*circuit, choice_, options);
  compiler->affine_.reset();
  return compiler;
}

std::optional<v1::Plan> CircuitCompiler::CompileColumns(uint64_t record_count) {
  if (!columns_) columns_ = MakeRewrite(SplitIntoColumns(circuit_));
  if (!columns_) return std::nullopt;
  columns_->is_split_ = true;
  PrepareRewrite(*columns_);
  Attempt plan = columns_->CompileForChoice(choice_, record_count);
  const uint64_t max_task_bytes = std::min(options_.max_task_bytes, plan::kMaxOversizedTaskBytes);
  if (!plan.ok() || plan::GetUncutWorkspaceBytes(*plan, 1) > max_task_bytes) {
    return std::nullopt;
  }
  return JoinBlocks(circuit_, *std::move(plan));
}

std::optional<CircuitCompiler::Attempt> CircuitCompiler::CompileSiblings(uint64_t record_count) {
  if (!siblings_) siblings_ = MakeRewrite(JoinSiblingFunctions(circuit_, options_));
  if (!*siblings_) return std::nullopt;
  PrepareRewrite(**siblings_);
  return (*siblings_)->CompileExpansion(choice_, record_count);
}

std::optional<CircuitCompiler::Attempt> CircuitCompiler::CompileSeriesLanes(uint64_t record_count) {
  if (record_count == 0 || record_count > kMaxSeriesLaneRecordCount || !expansion_ ||
      !expansion_->ok()) {
    return std::nullopt;
  }
  if (!series_lanes_) series_lanes_ = MakeRewrite(SpreadSeriesOverLanes((**expansion_)->circuit_));
  if (!*series_lanes_) return std::nullopt;
  CircuitCompiler& compiler = **series_lanes_;
  PrepareRewrite(compiler);
  // Seven keys on all limbs would outweigh those of the series.
  if (options_.merge_search && options_.merge_search->placement == InputPlacement::kRotation) {
    compiler.options_.merge_search->placement = InputPlacement::kClientOffset;
  }
  return compiler.CompileForChoice(choice_, record_count);
}

void CircuitCompiler::TrySeriesDigits(uint64_t record_count, Attempt& best) {
  if (record_count == 0 || record_count > kMaxSeriesLaneRecordCount || !expansion_ ||
      !expansion_->ok()) {
    return;
  }
  const Circuit& expanded = (**expansion_)->circuit_;
  if (!series_digits_) {
    // Its lane count bounds its work.
    WorkBudget budget(UINT64_MAX);
    digit_circuit_ = EncodeSeriesDigits(expanded, budget);
    series_digits_ = digit_circuit_ ? MakeRewrite(digit_circuit_->circuit) : nullptr;
  }
  if (!*series_digits_) return;
  PrepareRewrite(**series_digits_);
  Attempt plan = (*series_digits_)->CompileForChoice(choice_, record_count);
  if (plan.ok()) plan = DescribeSeriesDigits(expanded, *digit_circuit_, *std::move(plan));
  if (plan.ok()) {
    // The circuit of the digits has other input columns.
    plan->clear_rewrite_number();
    (**expansion_)->SetRewriteNumber(*plan);
  }
  KeepBetter(std::move(plan), record_count, best);
}

void CircuitCompiler::ConsiderSeriesDigits(uint64_t batch_class, Attempt& best) {
  // A search for merging follows the unmerged plan.
  if (options_.merge_search && !takes_series_digits_) return;
  Attempt digits = MakeCircuitError("no series takes digits");
  TrySeriesDigits(batch_class, digits);
  if (siblings_ && *siblings_) (*siblings_)->TrySeriesDigits(batch_class, digits);
  bool is_better = digits.ok();
  if (is_better && best.ok()) {
    const double cost_ratio =
        EstimateJobMicroseconds(*digits, batch_class) / EstimateJobMicroseconds(*best, batch_class);
    // The keys may grow by the factor that the time falls by.
    is_better = cost_ratio < kMaxDigitCostRatio &&
                cost_ratio * GetRequiredKeyBytes(*digits) <= GetRequiredKeyBytes(*best);
  }
  if (!options_.merge_search) takes_series_digits_ = is_better;
  if (is_better) best = std::move(digits);
}

std::optional<v1::Plan> CircuitCompiler::CompileRepetitions(const ckks::Parameters& pool,
                                                            size_t record_period,
                                                            uint64_t record_count) {
  // One more step of the hoisted sum, so that the other steps keep their keys. A second one would
  // take about as long as the bytes that it saves.
  if (GetPlannedRecordCount(record_count) * record_period * kHoistedSumRadix <=
      pool.GetSlotCount()) {
    record_period *= kHoistedSumRadix;
  } else if (SearchesDotProducts() && 2 * record_count * record_period <= pool.GetSlotCount()) {
    // It has the bytes of a folded input, which cannot merge.
    record_period *= 2;
  }
  std::unique_ptr<CircuitCompiler>& rewrite = repetitions_[record_period];
  if (!rewrite) rewrite = MakeRewrite(RepeatInputs(circuit_, record_period));
  if (!rewrite) return std::nullopt;
  CircuitCompiler& compiler = *rewrite;
  PrepareRewrite(compiler);
  if (SearchesDotProducts()) {
    // The masks must repeat as the inputs do.
    size_t& job_count = compiler.options_.merge_search->dot_product_job_count;
    job_count = std::min(job_count, GetMinRepetitionPeriod(circuit_, record_period));
    if (job_count == 1) return std::nullopt;
  }
  Attempt best;
  for (const Layout& layout : ListFittedLayouts(compiler.prepared_, pool, record_count)) {
    if (layout.pairs_elements && layout.record_period == record_period) {
      KeepBetter(compiler.PlanWithAvailableKeys(pool, layout), record_count, best);
    }
  }
  if (!best.ok()) return std::nullopt;
  return OmitRepetitions(circuit_, pool, record_period, *std::move(best));
}

}  // namespace keylease::compiler
