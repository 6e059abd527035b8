#include "compiler/passes/sum_builder.h"

#include <algorithm>
#include <optional>

#include "compiler/passes/linear_map.h"

namespace keylease::compiler {
namespace {

GraphNode MakeRotationSum(NodeId operand, size_t term_count, size_t stride) {
  GraphNode node{.kind = NodeKind::kRotationSum, .terms = {{1, operand}}};
  for (size_t index = 0; index < term_count; ++index) node.diagonals.push_back({index * stride});
  return node;
}

}  // namespace

NodeId SumBuilder::AddRotation(NodeId operand, size_t steps) {
  if (steps == 0) return operand;
  const auto [entry, is_new] = rotations_.try_emplace({operand, steps});
  if (is_new) {
    entry->second = AddNode(
        {.kind = NodeKind::kRotate, .terms = {{1, operand}}, .steps = static_cast<int>(steps)});
  }
  return entry->second;
}

// addend + rotate(operand, steps).
NodeId SumBuilder::AddRotatedSum(NodeId addend, NodeId operand, size_t steps) {
  return AddNode({.terms = {{1, addend}, {1, AddRotation(operand, steps)}}});
}

// The short steps come first, because those that are multiples of the job count serve all merged
// jobs at once.
NodeId SumBuilder::AddAscendingSum(NodeId sum, size_t period, bool adds_conjugate) {
  const bool owes_rescale = graph_.nodes[sum].defers_rescale;
  const size_t operand_period = graph_.nodes[sum].period;
  for (size_t stride = period; stride < operand_period || adds_conjugate;) {
    const size_t term_count = std::min(graph_.sum_radix, operand_period / stride);
    GraphNode node = MakeRotationSum(sum, term_count, stride);
    stride *= term_count;
    node.adds_conjugate = term_count < graph_.sum_radix && std::exchange(adds_conjugate, false);
    node.forces_rescale = owes_rescale && stride == operand_period && !adds_conjugate;
    sum = AddNode(std::move(node));
  }
  graph_.nodes[sum].period = period;
  graph_.nodes[sum].ranges.resize(period);
  return sum;
}

NodeId SumBuilder::AddPeriodSum(NodeId sum, size_t period, bool adds_conjugate) {
  if (graph_.dot_product_job_count > 1) return AddAscendingSum(sum, period, adds_conjugate);
  const bool owes_rescale = graph_.nodes[sum].defers_rescale;
  while (graph_.nodes[sum].period > period || adds_conjugate) {
    const size_t term_count = std::min(graph_.sum_radix, graph_.nodes[sum].period / period);
    const size_t stride = graph_.nodes[sum].period / term_count;
    if (graph_.sum_radix == 2) {
      sum = AddRotatedSum(sum, sum, stride);
    } else {
      GraphNode node = MakeRotationSum(sum, term_count, stride);
      node.adds_conjugate = term_count < graph_.sum_radix && std::exchange(adds_conjugate, false);
      node.forces_rescale = owes_rescale && stride == period && !adds_conjugate;
      sum = AddNode(std::move(node));
    }
    graph_.nodes[sum].period = stride;
    graph_.nodes[sum].ranges.resize(stride);
  }
  return sum;
}

// Doubles the window, and prepends the partial windows of the set bits. All steps are powers of
// two.
NodeId SumBuilder::AddWindowSum(NodeId block, size_t window) {
  std::optional<NodeId> sum;
  for (size_t size = 1;; size *= 2) {
    if ((window & size) != 0) sum = sum ? AddRotatedSum(block, *sum, size) : block;
    if (2 * size > window) return *sum;
    block = AddRotatedSum(block, block, size);
  }
}

// The partial sums of a long vector keep one range for all positions, which saves memory.
NodeId SumBuilder::AddRollingSum(NodeId operand, size_t window) {
  const NodeId first = graph_.nodes.size();
  const NodeId sum = AddWindowSum(operand, window);
  for (NodeId id = first; id < sum && graph_.nodes[id].period >= kMinLongVectorLength; ++id) {
    std::vector<Range>& ranges = graph_.nodes[id].ranges;
    Range hull = ranges.front();
    for (const Range& range : ranges) {
      hull = {hull.real.Join(range.real), hull.imaginary.Join(range.imaginary)};
    }
    budget_.Charge(kWorkPerRange * ranges.size());
    ranges = std::vector{hull};
  }
  return sum;
}

// Record index 0 of the result holds the sum over all record indices. The others mix positions,
// within the largest magnitude of `ranges`.
NodeId SumBuilder::AddRecordSum(NodeId sum, const std::vector<Range>& ranges) {
  for (size_t steps = 1; steps < graph_.record_capacity; steps *= 2) {
    const NodeId rotated = AddSlotRotation(sum, static_cast<int64_t>(steps), ranges);
    sum = AddNode({.terms = {{1, sum}, {1, rotated}}, .ranges = ranges});
    graph_.nodes[rotated].addend_count = graph_.record_capacity / (2 * steps);
  }
  return sum;
}

NodeId SumBuilder::AddSlotRotation(NodeId operand, int64_t steps,
                                   const std::vector<Range>& ranges) {
  return AddNode({.kind = NodeKind::kRotate,
                  .terms = {{1, operand}},
                  .steps = steps,
                  .crosses_records = true,
                  .ranges = ranges});
}

NodeId SumBuilder::AddBatchSum(NodeId operand, const BatchSum& options) {
  std::vector<Range> ranges = graph_.nodes[operand].ranges;
  for (Range& range : ranges) {
    const Range largest = range * static_cast<double>(options.is_mean ? 1 : options.max_records);
    const Interval known_answers = range.real * static_cast<double>(graph_.max_chunk_count);
    range = {range.real.Join(largest.real), range.imaginary.Join(largest.imaginary)};
    if (graph_.reserves_known_answer) range.imaginary = range.imaginary.Join(known_answers);
  }
  const auto capacity = static_cast<int64_t>(graph_.record_capacity);
  const NodeId masked = capacity == 1 && !options.is_mean
                            ? operand
                            : AddNode({.kind = NodeKind::kMaskRecords,
                                       .terms = {{1, operand}},
                                       .divides_by_record_count = options.is_mean});
  const NodeId sum = AddRecordSum(
      AddNode({.kind = NodeKind::kSumChunks, .terms = {{1, masked}}, .ranges = ranges}), ranges);
  if (capacity == 1 || !options.fills_all_indices) return sum;

  // Later nodes rely on `ranges` in every slot, so copy the sum to all record indices.
  const NodeId start = AddNode({.terms = {{1, sum}}, .starts_region = true});
  const NodeId first = AddNode({.kind = NodeKind::kMaskRecords, .terms = {{1, start}}});
  const NodeId copies = AddRecordSum(AddSlotRotation(first, 1 - capacity, ranges), ranges);
  return AddNode({.terms = {{1, copies}}, .region = Region{start}});
}

}  // namespace keylease::compiler
