#include "compiler/frontend/circuit.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "base/digest.h"
#include "base/identifiers.h"
#include "compiler/frontend/json_fields.h"
#include "compiler/frontend/preprocessing.h"
#include "compiler/frontend/tree_ensemble.h"
#include "keylease/v1/preprocessing.pb.h"

namespace keylease::compiler {
namespace {

constexpr double kDefaultMaxError = 0.001;
// The sum of all nodes' lengths.
constexpr size_t kMaxElementCount = size_t{1} << 23;
// A concatenation, and a matrix on one, compile into one node of the result's length per operand.
// A sum of one gets a weight per element.
constexpr size_t kMaxConcatenatedElementCount = size_t{1} << 24;
// Of an input's resolution. Doubles could not tell larger multiples within kResolutionTolerance.
constexpr double kMaxMultiple = 1e9;
constexpr size_t kMaxAxisCount = 8;
// Of all interpolate nodes together. On the workers, each knot takes kNodesPerKnot nodes.
constexpr size_t kMaxKnotCount = 4096;
constexpr size_t kNodesPerKnot = 4;

absl::StatusOr<Operation> ParseOperation(const std::string& name) {
  std::vector<std::string_view> names;
  for (const OperationTraits& traits : ListOperations()) {
    if (traits.name == name) return traits.operation;
    names.push_back(traits.name);
  }
  return MakeCircuitError("\"op\" is {}, but must be one of {}", QuoteText(name),
                          fmt::join(names, ", "));
}

absl::Status ParseColumns(FieldReader& fields, CircuitNode& input) {
  KL_ASSIGN_OR_RETURN(input.columns, fields.GetTexts("columns", 2 * kMaxVectorLength));
  if (input.columns.size() != input.GetColumnCount()) {
    return MakeCircuitError("\"columns\" has {} names, but a record has {} columns",
                            input.columns.size(), input.GetColumnCount());
  }
  std::set<std::string_view> names;
  for (const std::string& column : input.columns) {
    if (names.insert(column).second) continue;
    return MakeCircuitError("column {} appears twice", QuoteText(column));
  }
  return absl::OkStatus();
}

// A limit that misses a multiple by less than kResolutionTolerance moves to it, unless only the
// multiple's own rounding separates them.
void IncludeMultiples(const Interval& multiples, double& minimum, double& maximum) {
  const double rounding_error = 0x1p-52 * multiples.GetMagnitude();
  if (minimum > multiples.minimum + rounding_error) minimum = multiples.minimum;
  if (maximum < multiples.maximum - rounding_error) maximum = multiples.maximum;
}

absl::Status ParseInputResolution(FieldReader& fields, CircuitNode& input) {
  if (input.is_complex) return MakeCircuitError("a complex input cannot have \"resolution\"");
  KL_ASSIGN_OR_RETURN(input.resolution, fields.GetElementNumbers("resolution", input.length));
  for (size_t index = 0; index < input.length; ++index) {
    if (input.resolution[index] == 0) continue;
    const auto [first, last] = input.GetMultipleRange(index);
    if (input.resolution[index] > 0 && first <= last && std::max(-first, last) <= kMaxMultiple) {
      IncludeMultiples(Interval{first, last} * input.resolution[index], input.minimum[index],
                       input.maximum[index]);
      continue;
    }
    return MakeCircuitError(
        "element {} has \"resolution\" {}, but it must be positive, at least {} of the largest "
        "magnitude, and have a multiple in [{}, {}]",
        index, input.resolution[index], 1 / kMaxMultiple, input.minimum[index],
        input.maximum[index]);
  }
  return absl::OkStatus();
}

absl::Status ParseShape(FieldReader& fields, CircuitNode& input) {
  KL_ASSIGN_OR_RETURN(const Json* sizes, fields.GetArray("shape", 1, kMaxAxisCount));
  double product = 1;
  for (const Json& size : *sizes) {
    KL_ASSIGN_OR_RETURN(input.shape.emplace_back(),
                        ReadCount(size, "an entry of \"shape\"", 1, kMaxVectorLength));
    product *= input.shape.back();
  }
  const size_t value_count =
      input.preprocessing ? input.preprocessing->columns_size() : input.length;
  if (product == static_cast<double>(value_count)) return absl::OkStatus();
  return MakeCircuitError("\"shape\" is [{}], but a record has {} values",
                          fmt::join(input.shape, ", "), value_count);
}

absl::Status ParseInput(FieldReader& fields, CircuitNode& input) {
  KL_ASSIGN_OR_RETURN(input.length, fields.GetCount("length", 1, kMaxVectorLength));
  if (fields.HasField("type")) {
    KL_ASSIGN_OR_RETURN(const std::string type, fields.GetText("type"));
    if (type != "real" && type != "complex") {
      return MakeCircuitError("\"type\" is {}, but must be real or complex", QuoteText(type));
    }
    input.is_complex = type == "complex";
  }
  KL_ASSIGN_OR_RETURN(input.minimum, fields.GetElementNumbers("min", input.length));
  KL_ASSIGN_OR_RETURN(input.maximum, fields.GetElementNumbers("max", input.length));
  for (size_t index = 0; index < input.length; ++index) {
    if (input.minimum[index] <= input.maximum[index]) continue;
    return MakeCircuitError("element {} has \"min\" {} above its \"max\" {}", index,
                            input.minimum[index], input.maximum[index]);
  }
  if (fields.HasField("resolution")) KL_RETURN_IF_ERROR(ParseInputResolution(fields, input));
  if (fields.HasField("preprocessing")) {
    KL_RETURN_IF_ERROR(ParsePreprocessing(fields, input));
  } else if (fields.HasField("columns")) {
    KL_RETURN_IF_ERROR(ParseColumns(fields, input));
  }
  return fields.HasField("shape") ? ParseShape(fields, input) : absl::OkStatus();
}

absl::Status ParseSteps(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(const Json* value, fields.GetField("steps"));
  if (value->is_number_unsigned()) {
    node.steps = value->get<uint64_t>() % node.length;
    return absl::OkStatus();
  }
  KL_ASSIGN_OR_RETURN(const double number, ReadNumber(*value, "\"steps\""));
  if (value->is_number_float() && (number != std::floor(number) || std::abs(number) > 0x1p53)) {
    return MakeCircuitError("\"steps\" is {}, but must be an integer that fits 64 bits", number);
  }
  const auto length = static_cast<int64_t>(node.length);
  node.steps = (value->get<int64_t>() % length + length) % length;
  return absl::OkStatus();
}

absl::Status ParseDenseWeights(FieldReader& fields, size_t column_count, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(const Json* rows, fields.GetArray("weights", 1, kMaxVectorLength));
  node.length = rows->size();
  for (uint32_t row = 0; row < rows->size(); ++row) {
    const std::string label = fmt::format("row {} of \"weights\"", row);
    KL_ASSIGN_OR_RETURN(const auto weights, ReadNumbers((*rows)[row], label, kMaxVectorLength));
    if (weights.size() != column_count) {
      return MakeCircuitError("{} has {} entries, but the input has length {}", label,
                              weights.size(), column_count);
    }
    for (uint32_t column = 0; column < column_count; ++column) {
      node.entries.push_back({row, column, weights[column]});
    }
  }
  return absl::OkStatus();
}

absl::Status ParseSparseWeights(FieldReader& fields, size_t column_count, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(node.length, fields.GetCount("row_count", 1, kMaxVectorLength));
  KL_ASSIGN_OR_RETURN(const Json* entries, fields.GetArray("entries", 0, kMaxWeightCount));
  for (const Json& triple : *entries) {
    if (!triple.is_array() || triple.size() != 3) {
      return MakeCircuitError("entry {} of \"entries\" must be [row, column, value]",
                              node.entries.size());
    }
    MatrixEntry& entry = node.entries.emplace_back();
    KL_ASSIGN_OR_RETURN(entry.row, ReadCount(triple[0], "an entry's row", 0, node.length - 1));
    KL_ASSIGN_OR_RETURN(entry.column,
                        ReadCount(triple[1], "an entry's column", 0, column_count - 1));
    KL_ASSIGN_OR_RETURN(entry.value, ReadNumber(triple[2], "an entry's value"));
  }
  const auto is_before = [](const MatrixEntry& left, const MatrixEntry& right) {
    return std::tie(left.row, left.column) < std::tie(right.row, right.column);
  };
  std::sort(node.entries.begin(), node.entries.end(), is_before);
  const auto repeated =
      std::adjacent_find(node.entries.begin(), node.entries.end(), std::not_fn(is_before));
  if (repeated == node.entries.end()) return absl::OkStatus();
  return MakeCircuitError("\"entries\" has row {} and column {} twice", repeated->row,
                          repeated->column);
}

absl::Status ParseAffine(FieldReader& fields, CircuitNode& node) {
  if (fields.HasField("weights") == fields.HasField("entries")) {
    return MakeCircuitError("affine takes either \"weights\", or \"row_count\" and \"entries\"");
  }
  KL_RETURN_IF_ERROR(fields.HasField("weights") ? ParseDenseWeights(fields, node.length, node)
                                                : ParseSparseWeights(fields, node.length, node));
  std::erase_if(node.entries, [](const MatrixEntry& entry) { return entry.value == 0; });
  node.constants.assign(node.length, 0);
  if (fields.HasField("bias")) {
    KL_ASSIGN_OR_RETURN(node.constants, fields.GetElementNumbers("bias", node.length));
  }
  return absl::OkStatus();
}

absl::Status ParseConvolution(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(node.coefficients, fields.GetNumbers("kernel", kMaxVectorLength));
  if (fields.HasField("dilation")) {
    KL_ASSIGN_OR_RETURN(node.dilation, fields.GetCount("dilation", 1, kMaxVectorLength));
  }
  const size_t span = (node.coefficients.size() - 1) * node.dilation + 1;
  if (span > node.length) {
    return MakeCircuitError("the dilated kernel spans {} elements, but the input has length {}",
                            span, node.length);
  }
  node.length -= span - 1;
  return absl::OkStatus();
}

absl::StatusOr<double> GetRequiredNumber(FieldReader& fields, const std::string& field) {
  KL_RETURN_IF_ERROR(fields.GetField(field).status());
  return fields.GetNumber(field, 0);
}

absl::Status ParseCoefficients(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(node.coefficients,
                      fields.GetNumbers("coefficients", kMaxPolynomialDegree + 1));
  if (node.operation == Operation::kPolynomial) return absl::OkStatus();
  KL_ASSIGN_OR_RETURN(node.domain_minimum, GetRequiredNumber(fields, "min"));
  KL_ASSIGN_OR_RETURN(node.domain_maximum, GetRequiredNumber(fields, "max"));
  if (node.domain_minimum < node.domain_maximum) return absl::OkStatus();
  return MakeCircuitError("\"min\" is {}, but must be below \"max\" {}", node.domain_minimum,
                          node.domain_maximum);
}

absl::Status ParseInterpolation(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(node.knots, fields.GetNumbers("knots", kMaxKnotCount));
  KL_ASSIGN_OR_RETURN(node.coefficients, fields.GetNumbers("values", kMaxKnotCount));
  if (node.is_complex) return MakeCircuitError("its argument is complex");
  if (node.knots.size() != node.coefficients.size()) {
    return MakeCircuitError(R"(it has {} "knots", but {} "values")", node.knots.size(),
                            node.coefficients.size());
  }
  for (size_t index = 1; index < node.knots.size(); ++index) {
    const double width = node.knots[index] - node.knots[index - 1];
    const double height = std::abs(node.coefficients[index] - node.coefficients[index - 1]);
    if (width > 0 && height <= kMaxNumber * width) continue;
    return MakeCircuitError("entry {} of \"knots\" must be above the one before it", index);
  }
  return absl::OkStatus();
}

absl::Status ParseMedian(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(node.coefficients, fields.GetElementNumbers("weights", node.length));
  node.length = 1;
  if (node.is_complex) return MakeCircuitError("its argument is complex");
  if (std::ranges::min(node.coefficients) > 0) return absl::OkStatus();
  return MakeCircuitError("its \"weights\" must be positive");
}

absl::Status ParseRounding(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(const double resolution, fields.GetNumber("resolution", 1));
  node.resolution.assign(node.length, resolution);
  if (resolution > 0) return absl::OkStatus();
  return MakeCircuitError("\"resolution\" is {}, but must be positive", resolution);
}

absl::Status ParseConstant(FieldReader& fields, CircuitNode& node) {
  KL_ASSIGN_OR_RETURN(node.constants, fields.GetElementNumbers("constant", node.length));
  if (node.operation == Operation::kDivide && std::ranges::count(node.constants, 0.0) > 0) {
    return MakeCircuitError("it divides by the \"constant\" 0");
  }
  return absl::OkStatus();
}

size_t GetMaxOperandCount(Operation operation) {
  if (operation == Operation::kConcatenate) return kMaxNodeCount;
  return GetTraits(operation).shape == OperationShape::kBinary ? 2 : 1;
}

// On entry `node.length` is the length of the operands.
absl::Status ParseOperationFields(FieldReader& fields, CircuitNode& node) {
  switch (node.operation) {
    case Operation::kRotate:
      return ParseSteps(fields, node);
    case Operation::kAffine:
      return ParseAffine(fields, node);
    case Operation::kConvolve:
      return ParseConvolution(fields, node);
    case Operation::kSum:
    case Operation::kCountRecords:
      node.length = 1;
      break;
    case Operation::kRollingSum: {
      KL_ASSIGN_OR_RETURN(node.window, fields.GetCount("window", 1, node.length));
      node.length -= node.window - 1;
      break;
    }
    case Operation::kPolynomial:
    case Operation::kChebyshev:
      return ParseCoefficients(fields, node);
    case Operation::kPower: {
      KL_ASSIGN_OR_RETURN(node.exponent, GetRequiredNumber(fields, "exponent"));
      break;
    }
    case Operation::kInterpolate:
      return ParseInterpolation(fields, node);
    case Operation::kWeightedMedian:
      return ParseMedian(fields, node);
    case Operation::kRound:
      return ParseRounding(fields, node);
    case Operation::kSwitchKey: {
      KL_ASSIGN_OR_RETURN(node.target, fields.GetText("target"));
      return ValidateName("\"target\"", node.target);
    }
    default:
      if (GetTraits(node.operation).shape == OperationShape::kBinary && node.operands.size() == 1) {
        return ParseConstant(fields, node);
      }
  }
  return absl::OkStatus();
}

class CircuitParser {
 public:
  absl::StatusOr<Circuit> Parse(const Json& document) {
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(document));
    KL_RETURN_IF_ERROR(ParseSettings(fields));
    KL_ASSIGN_OR_RETURN(const Json* inputs, fields.GetArray("inputs", 1, kMaxNodeCount));
    KL_ASSIGN_OR_RETURN(const Json* nodes,
                        fields.GetArray("nodes", 0, kMaxNodeCount - inputs->size()));
    circuit_.input_count = inputs->size();
    KL_RETURN_IF_ERROR(AddNodes(*inputs, "input"));
    for (const CircuitNode& input : circuit_.nodes) {
      if (!input.resolution.empty()) circuit_.relative_snap_error = kMaxRelativeSnapError;
    }
    KL_RETURN_IF_ERROR(AddNodes(*nodes, "node"));
    KL_RETURN_IF_ERROR(ParseOutputs(fields));
    if (fields.HasField("output_ranges")) {
      KL_RETURN_IF_ERROR(AddContext(ParseOutputRanges(fields), "\"output_ranges\""));
    }
    KL_RETURN_IF_ERROR(fields.CheckNoUnknownField());
    return std::move(circuit_);
  }

 private:
  absl::Status ParseSettings(FieldReader& fields) {
    KL_ASSIGN_OR_RETURN(circuit_.name, fields.GetText("name"));
    KL_RETURN_IF_ERROR(ValidateName("circuit name", circuit_.name));
    if (fields.HasField("$schema")) KL_RETURN_IF_ERROR(fields.GetText("$schema").status());
    if (fields.HasField("max_records")) {
      KL_ASSIGN_OR_RETURN(circuit_.max_records,
                          fields.GetCount("max_records", 1, kMaxBatchRecords));
    }
    KL_RETURN_IF_ERROR(ParsePublication(fields));
    if (fields.HasField("encryption")) KL_RETURN_IF_ERROR(ParseEncryption(fields));
    if (fields.HasField("input_encoding")) KL_RETURN_IF_ERROR(ParseInputEncoding(fields));
    if (fields.HasField("link")) KL_RETURN_IF_ERROR(ParseLink(fields));
    if (fields.HasField("merge_jobs")) {
      KL_ASSIGN_OR_RETURN(circuit_.merge_jobs, fields.GetBoolean("merge_jobs", false));
    }
    KL_ASSIGN_OR_RETURN(circuit_.max_error, fields.GetNumber("max_error", kDefaultMaxError));
    if (circuit_.max_error <= 0) {
      return MakeCircuitError("\"max_error\" is {}, but must be positive", circuit_.max_error);
    }
    KL_ASSIGN_OR_RETURN(circuit_.source_error, fields.GetNumber("source_error", 0));
    if (circuit_.source_error >= 0 && circuit_.source_error < circuit_.max_error) {
      return absl::OkStatus();
    }
    return MakeCircuitError("\"source_error\" is {}, but must be at least 0 and below max_error {}",
                            circuit_.source_error, circuit_.max_error);
  }

  absl::Status ParseEncryption(FieldReader& fields) {
    KL_ASSIGN_OR_RETURN(const std::string encryption, fields.GetText("encryption"));
    circuit_.allows_public_key = encryption == "public_key";
    if (circuit_.allows_public_key || encryption == "secret_key") return absl::OkStatus();
    return MakeCircuitError(R"("encryption" is {}, but must be "secret_key" or "public_key")",
                            QuoteText(encryption));
  }

  absl::Status ParseInputEncoding(FieldReader& fields) {
    KL_ASSIGN_OR_RETURN(const std::string encoding, fields.GetText("input_encoding"));
    circuit_.has_chebyshev_inputs = encoding == "chebyshev";
    if (circuit_.has_chebyshev_inputs || encoding == "plain") return absl::OkStatus();
    return MakeCircuitError(R"("input_encoding" is {}, but must be "plain" or "chebyshev")",
                            QuoteText(encoding));
  }

  absl::Status ParseLink(FieldReader& fields) {
    KL_ASSIGN_OR_RETURN(const std::string link, fields.GetText("link"));
    circuit_.has_client_link = link == "client" && circuit_.max_published_outputs == 0;
    circuit_.has_client_division = circuit_.has_client_link;
    if (link == "client" || link == "server") return absl::OkStatus();
    return MakeCircuitError(R"("link" is {}, but must be "client" or "server")", QuoteText(link));
  }

  absl::Status ParsePublication(FieldReader& fields) {
    KL_ASSIGN_OR_RETURN(const bool is_published, fields.GetBoolean("publish", false));
    if (is_published != fields.HasField("max_published_outputs")) {
      return MakeCircuitError(
          "\"publish\": true and \"max_published_outputs\" must be given together");
    }
    if (!is_published) return absl::OkStatus();
    KL_ASSIGN_OR_RETURN(circuit_.max_published_outputs,
                        fields.GetCount("max_published_outputs", 1, kMaxPublishedOutputs));
    return absl::OkStatus();
  }

  absl::Status AddNodes(const Json& objects, std::string_view kind) {
    for (size_t index = 0; index < objects.size(); ++index) {
      CircuitNode node;
      if (const absl::Status status = ParseNode(objects[index], node); !status.ok()) {
        return AddContext(status, node.name.empty()
                                      ? fmt::format("{} at index {}", kind, index)
                                      : fmt::format("{} {}", kind, QuoteText(node.name)));
      }
      indices_.emplace(node.name, circuit_.nodes.size());
      circuit_.nodes.push_back(std::move(node));
    }
    return absl::OkStatus();
  }

  absl::Status ParseNode(const Json& object, CircuitNode& node) {
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(object));
    KL_ASSIGN_OR_RETURN(node.name, fields.GetText("name"));
    if (indices_.contains(node.name)) return MakeCircuitError("the name is already in use");
    if (circuit_.nodes.size() < circuit_.input_count) {
      KL_RETURN_IF_ERROR(ParseInput(fields, node));
    } else {
      KL_ASSIGN_OR_RETURN(const std::string operation, fields.GetText("op"));
      KL_ASSIGN_OR_RETURN(node.operation, ParseOperation(operation));
      KL_RETURN_IF_ERROR(ParseOperands(fields, node));
      KL_RETURN_IF_ERROR(node.operation == Operation::kTreeEnsemble
                             ? ParseTreeEnsemble(fields, circuit_.nodes[node.operands[0]], node)
                             : ParseOperationFields(fields, node));
    }
    KL_RETURN_IF_ERROR(CheckTotalSize(node));
    return fields.CheckNoUnknownField();
  }

  absl::Status CheckConcatenatedSize(const CircuitNode& node) {
    const bool is_sum = node.operation == Operation::kSum;
    const bool is_matrix = is_sum || node.operation == Operation::kAffine ||
                           node.operation == Operation::kCumulativeSum;
    const CircuitNode& source = is_matrix ? circuit_.nodes[node.operands[0]] : node;
    if (source.operation != Operation::kConcatenate) return absl::OkStatus();
    concatenated_element_count_ += is_sum ? source.length : source.operands.size() * node.length;
    if (concatenated_element_count_ <= kMaxConcatenatedElementCount) return absl::OkStatus();
    return MakeCircuitError(
        "the concatenations up to here expand to {} elements, but the limit is {}; each counts its "
        "inputs times its length, and again for each affine, sum or cumulative_sum of it",
        concatenated_element_count_, kMaxConcatenatedElementCount);
  }

  absl::Status CheckTotalSize(const CircuitNode& node) {
    KL_RETURN_IF_ERROR(CheckConcatenatedSize(node));
    if (node.trees) split_count_ += node.trees->CountSplits();
    if (split_count_ > kMaxSplitCount) {
      return MakeCircuitError(
          "the trees up to here have {} splits, counted once per output, but the limit is {}; "
          "lower "
          "their count or depth",
          split_count_, kMaxSplitCount);
    }
    knot_count_ += node.knots.size();
    if (knot_count_ > kMaxKnotCount) {
      return MakeCircuitError("the nodes up to here have {} knots, but the limit is {}",
                              knot_count_, kMaxKnotCount);
    }
    element_count_ += node.length * (1 + kNodesPerKnot * node.knots.size());
    weight_count_ += node.entries.size();
    if (node.operation == Operation::kConvolve) weight_count_ += node.coefficients.size();
    if (element_count_ <= kMaxElementCount && weight_count_ <= kMaxWeightCount) {
      return absl::OkStatus();
    }
    return MakeCircuitError(
        "the nodes up to here have {} elements and {} weights, but the limits are {} and {}",
        element_count_, weight_count_, kMaxElementCount, kMaxWeightCount);
  }

  absl::StatusOr<std::vector<size_t>> ResolveNames(FieldReader& fields, const std::string& field,
                                                   size_t max_count) const {
    KL_ASSIGN_OR_RETURN(const auto names, fields.GetTexts(field, max_count));
    std::vector<size_t> indices;
    for (const std::string& name : names) {
      const auto found = indices_.find(name);
      if (found == indices_.end()) {
        return MakeCircuitError("\"{}\" names {}, which is not an input or an earlier node", field,
                                QuoteText(name));
      }
      indices.push_back(found->second);
    }
    return indices;
  }

  absl::Status ParseOperands(FieldReader& fields, CircuitNode& node) const {
    const bool is_count = node.operation == Operation::kCountRecords;
    node.operands = {0};
    if (!is_count || fields.HasField("inputs")) {
      KL_ASSIGN_OR_RETURN(node.operands,
                          ResolveNames(fields, "inputs", GetMaxOperandCount(node.operation)));
    }
    const CircuitNode& first = circuit_.nodes[node.operands.front()];
    for (const size_t index : node.operands) {
      const CircuitNode& operand = circuit_.nodes[index];
      KL_RETURN_IF_ERROR(CheckOperand(node.operation, first, operand));
      node.length = operand.length + (node.operation == Operation::kConcatenate ? node.length : 0);
      node.is_complex |= operand.is_complex && !is_count;
    }
    if (node.length > kMaxVectorLength) {
      return MakeCircuitError("its length is {}, but the limit is {}", node.length,
                              kMaxVectorLength);
    }
    if (node.operation == Operation::kWeightedMedian && !circuit_.has_client_link) {
      return MakeCircuitError(
          R"(only the client computes a weighted_median, so it needs "link": "client" and no "publish")");
    }
    const OperationTraits& traits = GetTraits(node.operation);
    if (traits.shape == OperationShape::kBatch && circuit_.max_records == 0) {
      return MakeCircuitError("{} needs the circuit field \"max_records\"", traits.name);
    }
    node.is_per_batch = first.is_per_batch || traits.shape == OperationShape::kBatch;
    // The count of a statistic is that of the records from which it is computed.
    while (is_count && circuit_.nodes[node.operands[0]].is_per_batch) {
      node.operands[0] = circuit_.nodes[node.operands[0]].operands[0];
    }
    return absl::OkStatus();
  }

  static absl::Status CheckOperand(Operation operation, const CircuitNode& first,
                                   const CircuitNode& operand) {
    if (operand.operation == Operation::kSwitchKey || operand.operation == Operation::kRound ||
        operand.operation == Operation::kWeightedMedian) {
      return MakeCircuitError("a {} value can only be an output, not an input of a node",
                              GetTraits(operand.operation).name);
    }
    if (operation != Operation::kConcatenate && first.length != operand.length) {
      return MakeCircuitError("{} has length {}, but {} has length {}", QuoteText(first.name),
                              first.length, QuoteText(operand.name), operand.length);
    }
    return CheckSameRowKind(first, operand);
  }

  static absl::Status CheckSameRowKind(const CircuitNode& left, const CircuitNode& right) {
    if (left.is_per_batch == right.is_per_batch) return absl::OkStatus();
    return MakeCircuitError("{} has one row per batch, but {} has one row per record",
                            QuoteText(left.is_per_batch ? left.name : right.name),
                            QuoteText(left.is_per_batch ? right.name : left.name));
  }

  absl::Status ParseOutputs(FieldReader& fields) {
    KL_ASSIGN_OR_RETURN(circuit_.outputs, ResolveNames(fields, "outputs", kMaxNodeCount));
    std::set<size_t> seen;
    for (const size_t index : circuit_.outputs) {
      const CircuitNode& node = circuit_.nodes[index];
      if (!seen.insert(index).second) {
        return MakeCircuitError("\"outputs\" names {} twice", QuoteText(node.name));
      }
      const absl::Status status = CheckSameRowKind(circuit_.nodes[circuit_.outputs.front()], node);
      if (!status.ok()) return AddContext(status, "\"outputs\" must be of one kind");
    }
    return absl::OkStatus();
  }

  absl::Status ParseOutputRanges(FieldReader& circuit_fields) {
    KL_ASSIGN_OR_RETURN(const Json* object, circuit_fields.GetField("output_ranges"));
    KL_ASSIGN_OR_RETURN(FieldReader fields, FieldReader::Create(*object));
    for (const size_t index : circuit_.outputs) {
      const CircuitNode& node = circuit_.nodes[index];
      Interval& range = circuit_.output_ranges.emplace_back(Interval{-INFINITY, INFINITY});
      if (!fields.HasField(node.name)) continue;
      KL_ASSIGN_OR_RETURN(const std::vector<double> limits, fields.GetNumbers(node.name, 2));
      if (limits.size() != 2 || limits[0] > limits[1]) {
        return MakeCircuitError("{} must be [minimum, maximum], with minimum <= maximum",
                                QuoteText(node.name));
      }
      if (node.is_complex || node.operation == Operation::kRound) {
        return MakeCircuitError("output {} is complex or rounded, so it cannot have a range",
                                QuoteText(node.name));
      }
      range = {limits[0], limits[1]};
    }
    return fields.CheckNoUnknownField();
  }

  Circuit circuit_;
  std::map<std::string, size_t> indices_;
  size_t element_count_ = 0;
  size_t knot_count_ = 0;
  size_t concatenated_element_count_ = 0;
  size_t weight_count_ = 0;
  size_t split_count_ = 0;
};

}  // namespace

std::pair<double, double> CircuitNode::GetMultipleRange(size_t element) const {
  return {std::ceil(minimum[element] / resolution[element] - kResolutionTolerance),
          std::floor(maximum[element] / resolution[element] + kResolutionTolerance)};
}

double CircuitNode::SnapToResolution(size_t element, double value) const {
  if (GetResolution(element) == 0) return value;
  const auto [first, last] = GetMultipleRange(element);
  const double multiple = std::clamp(std::round(value / resolution[element]), first, last);
  return std::clamp(multiple * resolution[element], minimum[element], maximum[element]);
}

absl::StatusOr<Circuit> ParseCircuit(std::string_view json_text) {
  if (json_text.size() > kMaxCircuitBytes) {
    return MakeCircuitError("the circuit has {} bytes, but the limit is {}", json_text.size(),
                            kMaxCircuitBytes);
  }
  KL_ASSIGN_OR_RETURN(const Json document, ParseJson(json_text));
  absl::StatusOr<Circuit> circuit = CircuitParser().Parse(document);
  if (!circuit.ok()) return MakeCircuitError("{}", std::string(circuit.status().message()));
  circuit->digest = ComputeDigest(json_text);
  return circuit;
}

}  // namespace keylease::compiler
