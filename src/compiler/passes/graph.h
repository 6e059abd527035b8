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
  // The sum over the diagonals of rotate(operand, offset), with one decomposition.
  kRotationSum,
  kRotate,
  kConjugate,
  kSwitchKey,
  // Sets the record indices that the chunk does not use to zero.
  kMaskRecords,
  // The sum over all chunks of the job.
  kSumChunks,
  // A transform with one weight per diagonal that the client applies when it decodes an output.
  kLaneSum,
  // The operand, on more primes. See compiler/bootstrap.
  kBootstrap,
};

// coefficient * left, or coefficient * left * right.
struct Term {
  double coefficient = 1;
  NodeId left = 0;
  std::optional<NodeId> right;
  // Bounds the floating-point error of `coefficient`.
  double coefficient_error = 0;
  // The term is coefficient * left^3, and the node's other terms are lower powers of `left`.
  bool is_cube = false;

  // With repetitions.
  std::vector<NodeId> ListFactors() const;
};

struct Diagonal {
  size_t offset = 0;
  // One per position of the result, or one for all.
  std::vector<double> weights = {1};
  // Empty if the weights are real.
  std::vector<double> imaginary_weights;

  Range GetWeight(size_t position) const;
  // The magnitudes of the weights.
  std::vector<double> ListGains() const;
};

// The nodes from `start` to the node that has this record compute one function of `start`. Its
// error passes through that function as a whole, which is much tighter than operation by operation.
struct Region {
  NodeId start = 0;
  // An error e <= max_error in `start` changes the result by at most gain * e + curvature * e^2.
  double gain = 1;
  double curvature = 0;
  double max_error = INFINITY;
  // If positive, the argument is instead `argument_gain` times the sum of all positions of `start`
  // that are congruent modulo this stride, and e is the error of that.
  size_t sum_stride = 0;
  double argument_gain = 1;
  // Whether `max_error` is a wide margin, which the noise allocation then observes.
  bool has_margin = false;

  // The offsets at which the argument reads `start`, among `period` positions.
  std::vector<size_t> ListShifts(size_t period) const;
};

struct GraphNode {
  NodeKind kind = NodeKind::kCombine;
  std::vector<Term> terms;
  // kCombine: empty, one number, or one per position.
  std::vector<double> constants;
  // Rescale even without a product, so that the result can have any scale.
  bool forces_rescale = false;
  // kTransform, or a sum of such: leave the rescale to the rotation sums that follow.
  bool defers_rescale = false;
  // kRotationSum: also add the conjugate of each term.
  bool adds_conjugate = false;
  // kMaskRecords: also divide by the batch's record count.
  bool divides_by_record_count = false;
  // kInput: the second half of the elements is in the imaginary parts of the first.
  bool has_paired_elements = false;
  // kInput: it holds half of each element, and only its sum with its conjugate is read.
  bool is_folded = false;
  // kInput: as in CircuitNode.
  std::optional<InheritedError> inherited_error;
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
  bool HasCube() const { return !terms.empty() && terms.front().is_cube; }
  bool MaySwitchKeys() const;
  // The largest factor by which the diagonals multiply their operand's error, or 1 without any.
  double GetLinearGain() const;
  size_t GetMinRescaleCount() const;
  // The work units of a pass that reads the node's terms, constants and weights.
  uint64_t EstimatePassWork() const;
  // With repetitions.
  std::vector<NodeId> GetOperands() const;
};

struct GraphOutput {
  NodeId node = 0;
  size_t length = 0;
  // As in CircuitNode.
  double rounding_gap = 0;
};

// The terms that one hoisted decomposition serves in a sum of rotations. See
// journal/decisions/fitted-plans.md.
inline constexpr size_t kHoistedSumRadix = 4;

// The primes, as a bit mask, and the scale on which an input is encrypted.
struct InputFormat {
  uint64_t primes = 0;
  double scale = 0;

  auto operator<=>(const InputFormat&) const = default;
};

// How records lie in the slots, and which forms the lowering may use.
struct Layout {
  // The record indices of one ciphertext, and the slots of each.
  size_t record_capacity = 1;
  size_t record_period = 0;
  // Whether one of them is kept for a known answer.
  bool reserves_known_answer = false;
  size_t extra_known_answer_count = 0;
  // If positive, bootstraps are at most this many rescales apart.
  size_t max_segment_depth = 0;
  // With 2, a sum over a period takes only steps that any keys can compose.
  size_t sum_radix = 2;
  // Whether an input that only matrices read has two elements in each slot.
  bool pairs_elements = false;
  // Whether the other real inputs send half of their coefficients, at the cost of a conjugation.
  bool folds_inputs = false;
  // Whether the polynomial of an output is evaluated in idle slots.
  bool uses_lanes = false;
  // Whether the primes will be fitted to the graph, which lets a cubic take a single rescale.
  bool has_fitted_scales = false;
  // Whether results travel in their compact format, which clients of plan version 1 cannot read.
  bool compacts_results = false;
  // Whether the outputs leave room for the split of a merged plan, whose error they then include.
  bool splits_results = false;
  // If positive, each input is a known answer plus the inputs of up to this many jobs.
  size_t input_addend_count = 0;
  // Those inputs take this many positions, of which all but the first need a rotation.
  size_t position_count = 1;
  // Whether a mask instead selects the range of each of those inputs, which repeats it.
  bool selects_ranges = false;
  // The jobs that share the positions from the dot products on; see merging/dot_product_graph.h.
  size_t dot_product_job_count = 1;
  // Empty, or per input the format that another plan has given it.
  std::vector<InputFormat> input_formats;

  size_t GetResultCapacity() const { return record_capacity * dot_product_job_count; }
  size_t GetRecordsPerChunk() const {
    return record_capacity - reserves_known_answer - extra_known_answer_count;
  }
  auto operator<=>(const Layout&) const = default;
};

struct Graph : Layout {
  // The most chunks that kSumChunks adds.
  uint64_t max_chunk_count = 1;
  // As in Circuit.
  bool allows_public_key = false;
  // As in Circuit.
  double relative_snap_error = 0;
  // See ErrorNetwork. A graph that is verified only once can afford more.
  uint64_t analysis_limit_factor = 1;
  // Whether a node has `divides_by_record_count`.
  bool has_mean = false;
  // In topological order. The first nodes are the circuit's inputs.
  std::vector<GraphNode> nodes;
  size_t input_count = 0;
  std::vector<GraphOutput> outputs;
  // Per node, the distance between the ideal value and the exact function.
  std::vector<ErrorBound> ideal_errors;
  // The `record_period` at which every output that could use lanes has enough, or zero if none
  // could.
  size_t lane_period = 0;

  NodeId AddNode(GraphNode node, size_t source);
  // The ranges that AddNode would derive.
  std::vector<Range> DeriveRanges(const GraphNode& node) const;
  size_t GetMaxPeriod() const;
  size_t GetInputValueCount() const { return input_count * dot_product_job_count; }
  bool IsPerBatch() const { return nodes[outputs.front().node].is_per_batch; }
  // How many of the node's slots, over all chunks and record indices, one output slot adds up.
  // Their noise is uncorrelated, so its variance grows with this count and not with its square.
  double GetAddendCount(NodeId id) const;
  // The factor on the error of the node's operand that the batch's size brings. The analyses take
  // every batch for the largest, and a mean of fewer records has no larger error.
  double GetBatchGain(const GraphNode& node) const;

 private:
  // The distance from the exact function that a new node inherits from its operands and adds.
  ErrorBound DeriveIdealError(const GraphNode& node) const;
};

}  // namespace keylease::compiler
