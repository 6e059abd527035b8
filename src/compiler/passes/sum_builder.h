// Adds rotations to a graph, and the sums that consist of them.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "compiler/passes/graph.h"
#include "compiler/work_budget.h"

namespace keylease::compiler {

// To derive the range of one position from one term.
inline constexpr uint64_t kWorkPerRange = 10;

struct BatchSum {
  uint64_t max_records = 0;
  bool is_mean = false;
  // Otherwise only record index 0 holds the result.
  bool fills_all_indices = false;
};

class SumBuilder {
 public:
  // The new nodes help to compute the circuit node that `source` names at the time of a call.
  SumBuilder(Graph& graph, const size_t& source, WorkBudget& budget)
      : graph_(graph), source_(source), budget_(budget) {}

  NodeId AddRotation(NodeId operand, size_t steps);
  // Sums the positions that are congruent modulo `period`, which becomes the result's period.
  // `adds_conjugate` requires a radix above 2.
  NodeId AddPeriodSum(NodeId sum, size_t period, bool adds_conjugate = false);
  NodeId AddRollingSum(NodeId operand, size_t window);
  NodeId AddBatchSum(NodeId operand, const BatchSum& options);

 private:
  NodeId AddNode(GraphNode node) { return graph_.AddNode(std::move(node), source_); }
  NodeId AddAscendingSum(NodeId sum, size_t period, bool adds_conjugate);
  NodeId AddRotatedSum(NodeId addend, NodeId operand, size_t steps);
  NodeId AddWindowSum(NodeId block, size_t window);
  NodeId AddRecordSum(NodeId sum, const std::vector<Range>& ranges);
  NodeId AddSlotRotation(NodeId operand, int64_t steps, const std::vector<Range>& ranges);

  Graph& graph_;
  const size_t& source_;
  WorkBudget& budget_;
  std::map<std::pair<NodeId, size_t>, NodeId> rotations_;
};

}  // namespace keylease::compiler
