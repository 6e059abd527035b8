// The circuit as operations on slots, with range analysis. No limbs, scales or keys yet.
//
// Each value repeats with its `period` and is given per position in that period, padding included.
// Every record index of a chunk holds a record within the declared ranges, so these ranges hold for
// every slot. They describe the ideal values: the graph's polynomials in exact arithmetic.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "compiler/analysis/error_bound.h"
#include "compiler/analysis/interval.h"

namespace keylease::compiler {

using NodeId = size_t;

enum class NodeKind {
  kInput,
  // The sum of the terms and the constants. The other kinds have one term, with coefficient 1.
  kCombine,
  // The sum over the diagonals of weights * rotate(operand, offset).
  kTransform,
  kRotate,
  kConjugate,
  kSwitchKey,
  // Sets the record indices that the chunk does not use to zero.
  kMaskRecords,
  // The sum over all chunks of the job.
  kSumChunks,
};

// coefficient * left, or coefficient * left * right.
struct Term {
  double coefficient = 1;
  NodeId left = 0;
  std::optional<NodeId> right;
  // Bounds the floating-point error of `coefficient`.
  double coefficient_error = 0;
};

struct Diagonal {
  size_t offset = 0;
  // One per position of the result.
  std::vector<double> weights;
};

// The nodes from `start` to the node that has this record compute one function of `start`. Its
// error passes through that function as a whole, which is much tighter than operation by operation.
struct Region {
  NodeId start = 0;
  // An error e <= max_error in `start` changes the result by at most gain * e + curvature * e^2.
  double gain = 1;
  double curvature = 0;
  double max_error = INFINITY;
};

struct GraphNode {
  NodeKind kind = NodeKind::kCombine;
  std::vector<Term> terms;
  // kCombine: empty, one number, or one per position.
  std::vector<double> constants;
  // kCombine: rescale even without a product, so that the result can have any scale.
  bool forces_rescale = false;
  std::vector<Diagonal> diagonals;
  // kRotate: in positions, or in slots with `crosses_records`.
  int64_t steps = 0;
  bool crosses_records = false;
  std::string target;
  // In a sum over a chunk's records: how many of its slots each slot of the result adds up.
  size_t addend_count = 1;
  bool starts_region = false;
  std::optional<Region> region;
  // What the ideal value adds to its distance from the circuit's exact function.
  ErrorBound added_error;
  // Per position, or one for all. AddNode derives them from the operands if they are empty.
  std::vector<Range> ranges;

  // AddNode sets the rest, except an input's period.
  size_t period = 1;
  // The index of the circuit node that this node helps to compute.
  size_t source = 0;
  bool is_per_batch = false;
  double magnitude = 0;
  // The most rescales on a path from an input.
  size_t depth = 0;

  NodeId GetOperand() const { return terms.front().left; }
  const Range& GetRange(size_t position) const { return ranges[position % ranges.size()]; }
  bool HasProduct() const;
  size_t GetMinRescaleCount() const;
  // The work units of a pass that reads the node's terms, constants and weights.
  uint64_t EstimatePassWork() const;
  // With repetitions.
  std::vector<NodeId> GetOperands() const;
};

struct GraphOutput {
  NodeId node = 0;
  size_t length = 0;
};

// How records lie in the slots.
struct Layout {
  // The record indices of one ciphertext.
  size_t record_capacity = 1;
  // Whether one of them is kept for a known answer.
  bool reserves_known_answer = false;

  size_t GetRecordsPerChunk() const { return record_capacity - reserves_known_answer; }
};

struct Graph : Layout {
  // The most chunks that kSumChunks adds.
  uint64_t max_chunk_count = 1;
  // In topological order. The first nodes are the circuit's inputs.
  std::vector<GraphNode> nodes;
  size_t input_count = 0;
  std::vector<GraphOutput> outputs;
  // Per node, the distance between the ideal value and the exact function.
  std::vector<ErrorBound> ideal_errors;

  NodeId AddNode(GraphNode node, size_t source);
  // The ranges that AddNode would derive.
  std::vector<Range> DeriveRanges(const GraphNode& node) const;
  size_t GetMaxPeriod() const;
  bool IsPerBatch() const { return nodes[outputs.front().node].is_per_batch; }
  // How many of the node's slots, over all chunks and record indices, one output slot adds up.
  // Their noise is uncorrelated, so its variance grows with this count and not with its square.
  double GetAddendCount(NodeId id) const;

 private:
  // The distance from the exact function that a new node inherits from its operands and adds.
  ErrorBound DeriveIdealError(const GraphNode& node) const;
};

}  // namespace keylease::compiler
