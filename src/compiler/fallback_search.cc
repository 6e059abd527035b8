// The part of CircuitCompiler that changes a refused circuit so that it compiles.
#include <cmath>

#include "compiler/circuit_compiler.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/passes/acceptance.h"
#include "plan/plan.h"

namespace keylease::compiler {
namespace {

constexpr double kErrorReduction = 0.25;
constexpr size_t kMaxErrorReductionCount = 12;

}  // namespace

std::optional<CircuitCompiler::Attempt> CircuitCompiler::CompileWithClientClamps(
    uint64_t record_count) {
  if (!unclamped_) {
    unclamped_ = RemoveOutputClamps(circuit_);
    if (!unclamped_) return std::nullopt;
    unclamped_compiler_ = std::make_unique<CircuitCompiler>(unclamped_->circuit, choice_, options_);
  }
  Attempt plan = unclamped_compiler_->CompilePlan(record_count);
  if (plan.ok()) DescribeOutputClamps(*unclamped_, *plan);
  return plan;
}

// The secret's holder then decrypts the dividend and the count. It could decrypt their records too,
// so they tell it nothing new unless the weights are private.
std::optional<CircuitCompiler::Attempt> CircuitCompiler::CompileWithClientDivision(
    uint64_t record_count) {
  if (!division_compiler_) {
    if (!circuit_.IsPerBatch() || !HasFinalDivision(circuit_) || options_.has_private_weights ||
        circuit_.max_published_outputs > 0) {
      return std::nullopt;
    }
    Circuit circuit = circuit_;
    circuit.has_client_division = true;
    division_compiler_ = std::make_unique<CircuitCompiler>(circuit, choice_, options_);
  }
  if (division_compiler_->circuit_.outputs.size() == circuit_.outputs.size()) return std::nullopt;
  return division_compiler_->CompilePlan(record_count);
}

// A function that hardly affects the outputs may get more noise than its series admits. A plan for
// a smaller error meets the circuit's own too.
std::optional<CircuitCompiler::Attempt> CircuitCompiler::CompileWithSmallerError(
    uint64_t record_count) {
  Circuit stricter = circuit_;
  uint64_t work_units = 0;
  for (size_t index = 0; index < kMaxErrorReductionCount && work_units < options_.max_work_units;
       ++index) {
    stricter.max_error = std::lerp(stricter.source_error, stricter.max_error, kErrorReduction);
    if (index == smaller_error_compilers_.size()) {
      smaller_error_compilers_.push_back(
          std::make_unique<CircuitCompiler>(stricter, choice_, options_));
    }
    CircuitCompiler& compiler = *smaller_error_compilers_[index];
    const absl::Status status = compiler.SearchPlans(plan::GetBatchClass(record_count)).status();
    if (!HasErrorCode(status, ErrorCode::kInvalidCircuit)) return compiler.FindPlan(record_count);
    if (!HasUnboundedNoise(status)) break;
    work_units += compiler.prepared_.budget.GetUsedWorkUnits();
  }
  return std::nullopt;
}

std::optional<v1::Plan> CircuitCompiler::CompileWithoutOrderedGrid(uint64_t record_count) {
  if (!options_.allows_ordered_grid || options_.has_private_weights || !HasTreeEnsemble(circuit_)) {
    return std::nullopt;
  }
  if (!unordered_compiler_) {
    CompileOptions options = options_;
    options.allows_ordered_grid = false;
    unordered_compiler_ = std::make_unique<CircuitCompiler>(circuit_, choice_, options);
  }
  Attempt plan = unordered_compiler_->FindPlan(record_count);
  if (!plan.ok()) return std::nullopt;
  return *std::move(plan);
}

}  // namespace keylease::compiler
