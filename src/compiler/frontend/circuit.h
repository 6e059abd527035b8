// A validated circuit: the language of docs/circuits.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "compiler/analysis/error_bound.h"
#include "compiler/analysis/interval.h"
#include "compiler/frontend/operations.h"

namespace keylease::v1 {
class Preprocessing;
}  // namespace keylease::v1

namespace keylease::compiler {

inline constexpr size_t kMaxCircuitBytes = size_t{64} << 20;
// Inputs and nodes together.
inline constexpr size_t kMaxNodeCount = 1024;
inline constexpr size_t kMaxVectorLength = size_t{1} << 20;
inline constexpr size_t kMaxPolynomialDegree = 8191;
// The weights of all affine nodes and the kernels of all convolve nodes together.
inline constexpr size_t kMaxWeightCount = size_t{1} << 22;
inline constexpr uint64_t kMaxBatchRecords = 1'000'000'000;
inline constexpr uint64_t kMaxPublishedOutputs = 1'000'000'000'000;
// The largest absolute value of any number in a circuit.
inline constexpr double kMaxNumber = 1e30;
// An input's limit may miss a multiple of its resolution by this share of the resolution.
inline constexpr double kResolutionTolerance = 1e-6;
// The client moves a value to a multiple of its resolution by at most this share of the magnitude
// of the element's range. It admits the rounding errors of double arithmetic and of 15 digits.
inline constexpr double kMaxRelativeSnapError = 1e-13;

struct MatrixEntry {
  uint32_t row = 0;
  uint32_t column = 0;
  double value = 0;
};

// What ExpandFunctions has proved of a chebyshev node, in exact arithmetic.
struct SeriesBounds {
  // Per element.
  std::vector<Interval> argument_ranges;
  std::vector<Interval> result_ranges;
  // With noise of at most `max_noise` in the series' variable, its derivative is at most `slope`.
  double max_noise = 0;
  double slope = 0;
  // Whether that noise may take the variable out of [-1, 1].
  bool may_overstep = false;
  // Whether `slope` holds only for the values that the elements can take, and so not for padding.
  bool is_slope_local = false;
  // Bounds the distance between the result and the series that the expansion has selected.
  double value_error = 0;
};

struct TreeEnsemble;

// An input or an operation. A field that its operation does not use keeps its default.
struct CircuitNode {
  std::string name;
  Operation operation = Operation::kInput;
  // Indices of earlier nodes.
  std::vector<size_t> operands;
  size_t length = 0;
  bool is_complex = false;
  bool is_per_batch = false;

  // Inputs. The ranges have one entry per element and apply to both parts of a complex element.
  std::vector<std::string> columns;
  std::vector<double> minimum;
  std::vector<double> maximum;
  // Of an input or of `round`: empty, or one entry per element. Zero admits any value.
  std::vector<double> resolution;
  // Null, or how the client derives the elements. `columns` then names the columns that it reads.
  std::shared_ptr<const v1::Preprocessing> preprocessing;
  // Empty, or the sizes of the axes of one record.
  std::vector<uint32_t> shape;

  // `constant` or `bias`, with one entry per element.
  std::vector<double> constants;
  // `kernel`, `coefficients`, `values`, or the `weights` of a median.
  std::vector<double> coefficients;
  std::vector<double> knots;
  // `min` and `max` of a Chebyshev series.
  double domain_minimum = 0;
  double domain_maximum = 0;
  double exponent = 0;
  // The nonzero weights of an affine node, in order of row and then column.
  std::vector<MatrixEntry> entries;
  // In [0, length).
  size_t steps = 0;
  size_t window = 0;
  size_t dilation = 1;
  std::string target;
  // Null unless it is a tree_ensemble, whose bias is in `constants`, and whose outputs are within
  // `minimum` and `maximum`.
  std::shared_ptr<const TreeEnsemble> trees;

  // The compiler's rewrites set these. All but the first three are for outputs.
  // Of an input that earlier stages compute, and that the client does not send.
  std::optional<InheritedError> inherited_error;
  std::optional<SeriesBounds> series_bounds;
  // Bounds the distance of a sum's constants, or a product's weights, from the exact ones. Only
  // FuseFunctions reads it.
  double constant_error = 0;
  // Bounds the distance from the original circuit's output.
  double approximation_error = 0;
  // Of a rounded output: the error below which rounding to `resolution` is exact.
  double rounding_gap = 0;

  // The numbers in one record: two per complex element.
  size_t GetColumnCount() const { return is_complex ? 2 * length : length; }
  double GetResolution(size_t element) const {
    return resolution.empty() ? 0 : resolution[element];
  }
  // The least and the greatest integer whose product with an input's resolution is in its range.
  std::pair<double, double> GetMultipleRange(size_t element) const;
  // The nearest such product, or `value` itself without a resolution.
  double SnapToResolution(size_t element, double value) const;
};

struct Circuit {
  std::string name;
  // SHA-256 of the JSON text.
  std::string digest;
  double max_error = 0;
  // Bounds the distance between the outputs and the model from which the circuit was converted.
  double source_error = 0;
  // kMaxRelativeSnapError if an input has a resolution. It counts toward `max_error`.
  double relative_snap_error = 0;
  // Positive if the circuit has `publish`.
  uint64_t max_published_outputs = 0;
  // Whether it has `"encryption": "public_key"`.
  bool allows_public_key = false;
  // Whether it has `"input_encoding": "chebyshev"`.
  bool has_chebyshev_inputs = false;
  // Whether it has `"link": "client"`, and no `publish`.
  bool has_client_link = false;
  // Whether the client may do an output's last division, by a count. `link` implies it.
  bool has_client_division = false;
  // Without a value, jobs merge only if that slows a lone job by at most a fifth.
  std::optional<bool> merge_jobs;
  // Not part of the JSON. The ports of its plans then have no weight, and the same two known
  // answers.
  bool has_private_weights = false;
  // Zero if the circuit sets no limit.
  uint64_t max_records = 0;
  // In topological order. The first `input_count` are the inputs.
  std::vector<CircuitNode> nodes;
  size_t input_count = 0;
  // Indices into `nodes`.
  std::vector<size_t> outputs;
  // Empty, or per output the limits to which it is clipped. They may be infinite.
  std::vector<Interval> output_ranges;

  bool IsPerBatch() const { return nodes[outputs.front()].is_per_batch; }
};

// Returns INVALID_CIRCUIT with a message that names the node and the field. Safe on any bytes.
absl::StatusOr<Circuit> ParseCircuit(std::string_view json_text);

}  // namespace keylease::compiler
