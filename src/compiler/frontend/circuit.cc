#include "compiler/frontend/circuit.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "base/digest.h"
#include "base/identifiers.h"
#include "compiler/frontend/json_fields.h"

namespace keylease::compiler {
namespace {

constexpr double kDefaultMaxError = 0.001;
// The sum of all nodes' lengths.
constexpr size_t kMaxElementCount = size_t{1} << 21;

absl::StatusOr<Operation> ParseOperation(const std::string& name) {
  static const std::map<std::string, Operation> kOperations = {
      {"add", Operation::kAdd},
      {"subtract", Operation::kSubtract},
      {"multiply", Operation::kMultiply},
      {"rotate", Operation::kRotate},
      {"affine", Operation::kAffine},
      {"sum", Operation::kSum},
      {"sum_records", Operation::kSumRecords},
      {"rolling_sum", Operation::kRollingSum},
      {"convolve", Operation::kConvolve},
      {"polynomial", Operation::kPolynomial},
      {"sigmoid", Operation::kSigmoid},
      {"tanh", Operation::kTanh},
      {"exp", Operation::kExp},
      {"conjugate", Operation::kConjugate},
      {"switch_key", Operation::kSwitchKey}};
  if (const auto found = kOperations.find(name); found != kOperations.end()) return found->second;
  std::vector<std::string> names;
  names.reserve(kOperations.size());
  for (const auto& entry : kOperations) names.push_back(entry.first);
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
  return fields.HasField("columns") ? ParseColumns(fields, input) : absl::OkStatus();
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

bool IsArithmetic(Operation operation) {
  return operation == Operation::kAdd || operation == Operation::kSubtract ||
         operation == Operation::kMultiply;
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
      node.length = 1;
      break;
    case Operation::kRollingSum: {
      KL_ASSIGN_OR_RETURN(node.window, fields.GetCount("window", 1, node.length));
      node.length -= node.window - 1;
      break;
    }
    case Operation::kPolynomial: {
      KL_ASSIGN_OR_RETURN(node.coefficients,
                          fields.GetNumbers("coefficients", kMaxPolynomialDegree + 1));
      break;
    }
    case Operation::kSwitchKey: {
      KL_ASSIGN_OR_RETURN(node.target, fields.GetText("target"));
      return ValidateName("\"target\"", node.target);
    }
    default:
      if (IsArithmetic(node.operation) && node.operands.size() == 1) {
        KL_ASSIGN_OR_RETURN(node.constants, fields.GetElementNumbers("constant", node.length));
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
    KL_RETURN_IF_ERROR(AddNodes(*nodes, "node"));
    KL_RETURN_IF_ERROR(ParseOutputs(fields));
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
      KL_RETURN_IF_ERROR(ParseOperationFields(fields, node));
    }
    KL_RETURN_IF_ERROR(CheckTotalSize(node));
    return fields.CheckNoUnknownField();
  }

  absl::Status CheckTotalSize(const CircuitNode& node) {
    element_count_ += node.length;
    weight_count_ += node.entries.size();
    if (node.operation == Operation::kConvolve) {
      weight_count_ += node.coefficients.size() * node.length;
    }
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
    KL_ASSIGN_OR_RETURN(node.operands,
                        ResolveNames(fields, "inputs", IsArithmetic(node.operation) ? 2 : 1));
    const CircuitNode& left = circuit_.nodes[node.operands.front()];
    const CircuitNode& right = circuit_.nodes[node.operands.back()];
    if (left.operation == Operation::kSwitchKey || right.operation == Operation::kSwitchKey) {
      return MakeCircuitError("a switch_key value can only be an output, not an input of a node");
    }
    if (left.length != right.length) {
      return MakeCircuitError("{} has length {}, but {} has length {}", QuoteText(left.name),
                              left.length, QuoteText(right.name), right.length);
    }
    KL_RETURN_IF_ERROR(CheckSameRowKind(left, right));
    if (node.operation == Operation::kSumRecords && circuit_.max_records == 0) {
      return MakeCircuitError("sum_records needs the circuit field \"max_records\"");
    }
    node.length = left.length;
    node.is_complex = left.is_complex || right.is_complex;
    node.is_per_batch = left.is_per_batch || node.operation == Operation::kSumRecords;
    return absl::OkStatus();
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

  Circuit circuit_;
  std::map<std::string, size_t> indices_;
  size_t element_count_ = 0;
  size_t weight_count_ = 0;
};

}  // namespace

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
