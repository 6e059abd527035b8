// The circuit as operations on slots, with range analysis. No limbs, scales or keys yet.
//
// Each value repeats with its `period` and is given per position in that period, padding included.
// Every record index of a chunk holds a record within the declared ranges, so these ranges hold for
// every slot. They describe the ideal values: the graph's polynomials in exact arithmetic.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/analysis/interval.h"

namespace keylease::compiler {

using NodeId = size_t;

enum ErrorSource {
  kApproximation,
  kFloatingPoint,
  kEncryption,
  kConstantEncoding,
  kKeySwitching,
  kRescaling,
  kErrorSourceCount,
};
inline constexpr std::array<std::string_view, kErrorSourceCount> kErrorSourceNames = {
    "approximation",     "floating point", "encryption",
    "constant encoding", "key switching",  "rescaling"};

// A bound on the error in any slot, by source.
struct ErrorBound {
  std::array<double, kErrorSourceCount> parts{};

  double GetTotal() const;
  void AddScaled(const ErrorBound& other, double gain);
};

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

struct Graph {
  size_t records_per_chunk = 1;
  // The most chunks that kSumChunks adds.
  uint64_t max_chunk_count = 1;
  // In topological order. The first nodes are the circuit's inputs.
  std::vector<GraphNode> nodes;
  std::vector<NodeId> outputs;
  // Per node, the distance between the ideal value and the exact function.
  std::vector<ErrorBound> ideal_errors;

  NodeId AddNode(GraphNode node, size_t source);
  // The ranges that AddNode would derive.
  std::vector<Range> DeriveRanges(const GraphNode& node) const;
  // The error that a node inherits from its operands, given the `errors` of all earlier nodes.
  ErrorBound PropagateErrors(NodeId id, std::span<const ErrorBound> errors) const;
  // The largest factor by which a transform multiplies its operand's error.
  static double GetTransformGain(const GraphNode& node);
};

}  // namespace keylease::compiler
