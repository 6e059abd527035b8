#include "compiler/equivalence/plan_comparison.h"

#include <algorithm>
#include <cmath>

#include "base/identifiers.h"
#include "compiler/equivalence/sample_search.h"
#include "compiler/frontend/tree_ensemble.h"
#include "compiler/functions/output_finisher.h"
#include "plan/plan.h"
#include "plan/ports.h"

namespace keylease::compiler {
namespace {

// Of a result's conversion to a double.
constexpr double kRelativeResultError = 0x1p-50;
constexpr size_t kMaxKnownAnswerCount = 2;
// A comparison that was wrongly taken for a constant makes a compilation short, so the search for
// thresholds gets at least this much work, which takes about a millisecond.
constexpr uint64_t kMinThresholdWorkUnits = 1'000'000;
// What an evaluation takes beyond EstimateEvaluationWork, per node.
constexpr double kWorkPerNode = 150;
// A step with Quads takes this many times as long as the estimate.
constexpr double kComparedWorkFactor = 3;

absl::Status MakeDefectError(const Circuit& circuit, std::string_view node_name,
                             std::string_view difference) {
  return MakeCircuitError(
      "circuit {}: its plan differs from node {}: {}. If a threshold is within a rounding error of "
      "a possible value, move it half-way between two; otherwise report this defect of the "
      "compiler",
      QuoteText(circuit.name), QuoteText(node_name), difference);
}

std::vector<double> JoinColumns(const std::vector<Records>& ports) {
  std::vector<double> columns;
  for (const Records& port : ports) columns.insert(columns.end(), port.begin(), port.end());
  return columns;
}

double EstimateRecordWork(const Circuit& circuit) {
  const double factor = std::ranges::any_of(circuit.nodes, IsComparison) ? kComparedWorkFactor : 1;
  return factor * (static_cast<double>(EstimateEvaluationWork(circuit)) +
                   kWorkPerNode * static_cast<double>(circuit.nodes.size()));
}

// The columns of one known answer of all ports. Empty if a block has none.
template <typename Ports>
std::vector<double> JoinKnownAnswer(const Ports& ports, size_t index) {
  std::vector<double> columns;
  for (const auto& port : ports) {
    for (const auto* block :
         port.known_answer().empty() ? plan::ListBlocks(port) : std::vector{&port}) {
      const std::span<const double> answer = plan::GetKnownAnswer(*block, index);
      if (answer.empty()) return {};
      columns.insert(columns.end(), answer.begin(), answer.end());
    }
  }
  return columns;
}

// Collects what the workers compute and what the circuit gives, row by row.
class ResultComparison {
 public:
  ResultComparison(const Circuit& circuit, const v1::Plan& plan)
      : circuit_(circuit), plan_(plan), evaluator_(circuit) {}

  absl::Status AddRow(const SampleRecord& record, const std::vector<double>& worker_columns) {
    KL_ASSIGN_OR_RETURN(
        const std::vector<Records> outputs,
        evaluator_.Evaluate(SplitColumns(circuit_, record.columns), record.repetition_count));
    std::ranges::copy(JoinColumns(outputs), std::back_inserter(expected_));
    std::ranges::copy(worker_columns, std::back_inserter(worker_rows_));
    return absl::OkStatus();
  }

  // Those of a statistic are not results, but what a record adds to one.
  absl::Status AddKnownAnswers() {
    for (size_t index = 0; index < kMaxKnownAnswerCount && !plan_.is_per_batch(); ++index) {
      const SampleRecord record{JoinKnownAnswer(plan_.inputs(), index)};
      const std::vector<double> columns = JoinKnownAnswer(plan_.outputs(), index);
      if (record.columns.size() != CountInputColumns() || columns.empty()) break;
      KL_RETURN_IF_ERROR(AddRow(record, columns));
    }
    return absl::OkStatus();
  }

  absl::Status CheckRows() const {
    for (const v1::Plan& merged_plan : plan_.merged_plans()) {
      KL_RETURN_IF_ERROR(CheckFinishedRows(merged_plan));
    }
    return CheckFinishedRows(plan_);
  }

 private:
  size_t CountInputColumns() const {
    size_t count = 0;
    for (size_t index = 0; index < circuit_.input_count; ++index) {
      count += circuit_.nodes[index].GetColumnCount();
    }
    return count;
  }

  absl::Status CheckFinishedRows(const v1::Plan& plan) const {
    std::vector<double> results = worker_rows_;
    FinishRows(plan, results);
    if (results.size() != expected_.size()) {
      return MakeDefectError(circuit_, circuit_.nodes[circuit_.outputs[0]].name,
                             "the results have other columns");
    }
    for (size_t position = 0; position < results.size();) {
      for (const size_t node_index : circuit_.outputs) {
        const CircuitNode& node = circuit_.nodes[node_index];
        const double bound =
            node.operation == Operation::kRound ? node.resolution[0] / 2 : circuit_.max_error;
        for (const size_t end = position + node.GetColumnCount(); position < end; ++position) {
          const double expected = expected_[position];
          if (std::abs(results[position] - expected) <=
              bound + kRelativeResultError * std::abs(expected)) {
            continue;
          }
          return MakeDefectError(
              circuit_, node.name,
              fmt::format("a valid record gives {} instead of {}", results[position], expected));
        }
      }
    }
    return absl::OkStatus();
  }

  const Circuit& circuit_;
  const v1::Plan& plan_;
  CircuitEvaluator evaluator_;
  std::vector<double> worker_rows_;
  std::vector<double> expected_;
};

// Whether the valid values on both sides of each written threshold take the same branch in both.
bool HaveSameBranches(const CircuitNode& input, const WrittenNode& numbers, const TreeNode& written,
                      const TreeNode& compiled) {
  const size_t feature = written.feature_index;
  const double resolution = input.GetResolution(feature);
  if (resolution == 0) return written.thresholds == compiled.thresholds;
  for (const double threshold : written.thresholds) {
    for (const double offset : {-resolution, 0.0, resolution}) {
      const double value = input.SnapToResolution(feature, threshold + offset);
      const Quad multiple = ComparisonOperand::FromInput(input, numbers, feature, value).value;
      if (plan::EvaluateComparison(written.thresholds, static_cast<double>(multiple)) !=
          plan::EvaluateComparison(compiled.thresholds, value)) {
        return false;
      }
    }
  }
  return true;
}

// Few records would reach a deep split, so each split is compared by itself.
absl::Status CompareSplits(const Circuit& circuit, const CircuitNode& node,
                           const TreeEnsemble& compiled) {
  const CircuitNode& input = circuit.nodes[node.operands[0]];
  const WrittenNode numbers(circuit, input);
  for (size_t tree_index = 0; tree_index < compiled.trees.size(); ++tree_index) {
    const std::vector<TreeNode>& splits = node.trees->trees[tree_index].nodes;
    for (size_t index = 0; index < splits.size(); ++index) {
      if (HaveSameBranches(input, numbers, splits[index],
                           compiled.trees[tree_index].nodes[index])) {
        continue;
      }
      return MakeDefectError(
          circuit, node.name,
          fmt::format("a valid record takes another branch of tree {} at the threshold {}",
                      tree_index, splits[index].thresholds[0]));
    }
  }
  return absl::OkStatus();
}

absl::Status CompareTrees(const Circuit& circuit, const Circuit& rewritten) {
  const std::vector<bool> is_used = ListUsedNodes(rewritten);
  for (size_t index = 0; index < is_used.size(); ++index) {
    const CircuitNode& compiled = rewritten.nodes[index];
    if (!compiled.trees || !is_used[index]) continue;
    const auto written = std::ranges::find(circuit.nodes, compiled.name, &CircuitNode::name);
    KL_RETURN_IF_ERROR(CompareSplits(circuit, *written, *compiled.trees));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ComparePlanWithCircuit(const Circuit& circuit, const Circuit& rewritten,
                                    const v1::Plan& plan, uint64_t max_work_units) {
  KL_RETURN_IF_ERROR(CompareTrees(circuit, rewritten));
  ResultComparison comparison(circuit, plan);
  KL_RETURN_IF_ERROR(comparison.AddKnownAnswers());
  if (std::ranges::any_of(circuit.nodes, IsComparison)) {
    max_work_units = std::max(max_work_units, kMinThresholdWorkUnits);
  }
  const double record_work = EstimateRecordWork(circuit);
  CircuitEvaluator workers(rewritten);
  for (const SampleRecord& record :
       SelectSamples(circuit, static_cast<double>(max_work_units) / record_work,
                     1 + EstimateRecordWork(rewritten) / record_work)) {
    KL_ASSIGN_OR_RETURN(
        const std::vector<Records> outputs,
        workers.Evaluate(SplitColumns(rewritten, record.columns), record.repetition_count));
    KL_RETURN_IF_ERROR(comparison.AddRow(record, JoinColumns(outputs)));
  }
  return comparison.CheckRows();
}

}  // namespace keylease::compiler
