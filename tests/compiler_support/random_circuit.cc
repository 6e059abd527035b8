#include "tests/compiler_support/random_circuit.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "ckks/ring/catalog.h"
#include "compiler/compiler.h"
#include "plan/noise_budget.h"
#include "plan/plan.h"
#include "plan/ports.h"
#include "tests/compiler_support/expansion_check.h"
#include "tests/compiler_support/local_runner.h"

namespace keylease::compiler::test {
namespace {

using Json = nlohmann::json;

// Each takes another run of the job.
constexpr size_t kMaxRemovedSliceCount = 6;

struct Value {
  std::string name;
  size_t length = 0;
  bool is_complex = false;
  bool is_per_batch = false;
};

class CircuitGenerator {
 public:
  CircuitGenerator(uint64_t seed, size_t max_length, CircuitKind kind)
      : random_(seed), max_length_(max_length), kind_(kind) {}

  Json Generate() {
    Json circuit = {
        {"name", "random"},
        {"max_error", has_extreme_numbers_ ? DrawPowerOfTen(-12, 12) : DrawPowerOfTen(-5, -1)}};
    const size_t length = DrawLength();
    for (size_t count = DrawCount(1, 3); count > 0; --count) {
      circuit["inputs"].push_back(DrawInput(DrawChance(0.7) ? length : DrawLength()));
    }
    if (kind_ == CircuitKind::kDotProducts ||
        (kind_ == CircuitKind::kLongVectors && DrawChance(0.25)))
      ReplaceInputsByDotProducts();
    for (size_t count = DrawCount(1, kind_ == CircuitKind::kFunctions ? 5 : 8); count > 0;
         --count) {
      AddNode(DrawOperand());
    }
    if (!is_affine_ && DrawChance(0.2)) {
      circuit["max_records"] = DrawChance(0.2) ? DrawCount(1, 3) : DrawCount(1, 600);
      const std::array<Value, 2> addends = {DrawOperand(), values_.back()};
      values_.clear();
      for (Value sum : addends) {
        constexpr std::array kOperations = {"sum_records", "sum_records", "mean_records",
                                            "mean_records", "count_records"};
        const std::string operation = kOperations[DrawCount(0, kOperations.size() - 1)];
        if (operation == "count_records") sum = {sum.name, 1};
        sum.is_per_batch = true;
        AppendNode({{"op", operation}, {"inputs", {sum.name}}}, sum);
      }
      for (size_t count = DrawCount(0, 3); count > 0; --count) AddNode(DrawOperand());
    }
    circuit["outputs"] = DrawOutputs();
    circuit["nodes"] = nodes_;
    return circuit;
  }

 private:
  size_t DrawCount(size_t minimum, size_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(random_);
  }
  bool DrawChance(double probability) { return std::bernoulli_distribution(probability)(random_); }

  double DrawPowerOfTen(int minimum, int maximum) {
    return std::pow(10.0, std::uniform_int_distribution(minimum, maximum)(random_));
  }

  size_t DrawLength() {
    const size_t limit = std::min(max_length_, size_t{1} << DrawCount(0, 7));
    if (kind_ == CircuitKind::kLongVectors && DrawChance(0.8)) {
      return DrawCount(max_length_ / 3, max_length_);
    }
    if (DrawChance(0.03)) return max_length_ - DrawCount(0, 1);
    return DrawChance(0.35) ? limit : DrawCount(limit / 2 + 1, limit);
  }

  // Mostly moderate, but also zero, integral, large or small enough to encode to zero.
  double DrawNumber() {
    const double number = std::uniform_real_distribution(-1.5, 1.5)(random_);
    const size_t kind = DrawCount(0, 39);
    if (has_extreme_numbers_ && kind > 35) return number * DrawPowerOfTen(-40, 9);
    if (kind < 4) return std::round(2 * number);
    return number * (kind == 4 ? 1e-17 : kind == 5 ? 1e-4 : kind == 6 ? 30 : 1);
  }

  std::vector<double> DrawNumbers(size_t count, double factor = 1) {
    std::vector<double> numbers(count);
    for (double& number : numbers) number = factor * DrawNumber();
    return numbers;
  }

  Json DrawConstant(size_t length) {
    return DrawChance(0.5) ? Json(DrawNumber()) : Json(DrawNumbers(length));
  }

  Json DrawInput(size_t length) {
    const Value value{fmt::format("x{}", values_.size()), length, !is_affine_ && DrawChance(0.15)};
    values_.push_back(value);
    const double factor = DrawChance(0.8)        ? 1
                          : has_extreme_numbers_ ? DrawPowerOfTen(-30, 9)
                                                 : DrawPowerOfTen(-3, 3);
    const double offset = DrawChance(0.2) ? 3 * factor : 0;
    std::vector<double> minimum = DrawNumbers(length, factor);
    std::vector<double> maximum = DrawNumbers(length, factor);
    for (size_t index = 0; index < length; ++index) {
      std::tie(minimum[index], maximum[index]) =
          std::minmax({minimum[index] + offset, maximum[index] + offset});
    }
    const bool is_uniform = DrawChance(0.5);
    Json input = {{"name", value.name},
                  {"length", length},
                  {"type", value.is_complex ? "complex" : "real"},
                  {"min", is_uniform ? Json(minimum[0]) : Json(minimum)},
                  {"max", is_uniform ? Json(maximum[0]) : Json(maximum)}};
    if (kind_ != CircuitKind::kFunctions || value.is_complex || DrawChance(0.3)) return input;
    constexpr std::array kResolutions = {1.0, 0.5, 0.3, 0.1, 0.1, 0.01, 1e-4};
    const double resolution = factor * kResolutions[DrawCount(0, kResolutions.size() - 1)];
    if (std::max(-std::ranges::min(minimum), std::ranges::max(maximum)) > 1e8 * resolution)
      return input;
    for (size_t index = 0; index < length; ++index) {
      minimum[index] = resolution * std::floor(minimum[index] / resolution);
    }
    input["min"] = is_uniform ? Json(minimum[0]) : Json(minimum);
    input["resolution"] = resolution;
    return input;
  }

  Value DrawOperand() {
    return DrawChance(0.7) ? values_.back() : values_[DrawCount(0, values_.size() - 1)];
  }

  void AppendNode(Json node, Value result) {
    node["name"] = result.name = fmt::format("n{}", nodes_.size());
    nodes_.push_back(std::move(node));
    values_.push_back(std::move(result));
  }

  // A value of the same length.
  Value DrawPartner(const Value& value) {
    std::vector<Value> partners;
    std::copy_if(values_.begin(), values_.end(), std::back_inserter(partners),
                 [&](const Value& other) { return other.length == value.length; });
    return partners[DrawCount(0, partners.size() - 1)];
  }

  void DrawArithmetic(Json& node, Value& value) {
    if (DrawChance(0.35) || (is_affine_ && node["op"] == "multiply")) {
      node["constant"] = DrawConstant(value.length);
      return;
    }
    const Value partner = DrawPartner(value);
    node["inputs"].insert(node["inputs"].begin() + DrawCount(0, 1), partner.name);
    value.is_complex |= partner.is_complex;
  }

  void DrawAffine(Json& node, Value& value) {
    const size_t column_count = value.length;
    if (DrawChance(0.6)) value.length = DrawLength();
    if (DrawChance(0.6)) node["bias"] = DrawConstant(value.length);
    if (DrawChance(0.5) && value.length * column_count <= 4096) {
      for (size_t row = 0; row < value.length; ++row) {
        node["weights"].push_back(DrawNumbers(column_count, 2.0 / (column_count + 1)));
      }
      return;
    }
    node["row_count"] = value.length;
    node["entries"] = Json::array();
    const size_t max_diagonal_count = kind_ == CircuitKind::kLongVectors ? 3 : 12;
    const double density = DrawCount(0, max_diagonal_count) / static_cast<double>(column_count);
    for (size_t offset = 0; offset < column_count; ++offset) {
      if (!DrawChance(std::min(density, 1.0))) continue;
      for (size_t row = DrawCount(0, 1); row < value.length; ++row) {
        node["entries"].push_back({row, (row + offset) % column_count, DrawNumber() / 4});
      }
    }
  }

  void ReplaceInputsByDotProducts() {
    for (Value value : std::exchange(values_, {})) {
      const Json node = {{"op", "affine"},
                         {"inputs", {value.name}},
                         {"bias", DrawNumber()},
                         {"weights", Json::array({DrawNumbers(value.length, 2.0 / value.length)})}};
      value.length = 1;
      AppendNode(node, value);
    }
  }

  std::vector<double> DrawCoefficients() {
    std::vector<double> coefficients = DrawNumbers(DrawCount(1, DrawChance(0.8) ? 5 : 18));
    for (size_t degree = 3; degree < coefficients.size(); ++degree) {
      coefficients[degree] *= std::pow(0.3, degree - 2);
    }
    return coefficients;
  }

  void DrawFields(const std::string& operation, Json& node, Value& value) {
    const size_t length = value.length;
    if (operation == "add" || operation == "subtract" || operation == "multiply") {
      DrawArithmetic(node, value);
    } else if (operation == "rotate") {
      node["steps"] = static_cast<int64_t>(DrawCount(0, 6 * length) - 3 * length);
    } else if (operation == "affine") {
      DrawAffine(node, value);
    } else if (operation == "concatenate") {
      for (size_t count = DrawCount(0, 2); count > 0; --count) {
        const Value& part = values_[DrawCount(0, values_.size() - 1)];
        if (value.length + part.length > max_length_) continue;
        node["inputs"].push_back(part.name);
        value.length += part.length;
        value.is_complex |= part.is_complex;
      }
    } else if (operation == "sum") {
      value.length = 1;
    } else if (operation == "rolling_sum") {
      value.length = DrawCount(1, length);
      node["window"] = length - value.length + 1;
    } else if (operation == "convolve") {
      const size_t dilation = DrawCount(1, 3);
      const size_t tap_count = DrawCount(1, std::min<size_t>(9, (length - 1) / dilation + 1));
      node["kernel"] = DrawNumbers(tap_count, 0.5);
      node["dilation"] = dilation;
      value.length -= (tap_count - 1) * dilation;
    } else if (operation == "polynomial") {
      node["coefficients"] = DrawCoefficients();
    }
  }

  // Often equal to a value that an input with a resolution can take.
  Json DrawThreshold(size_t length) {
    std::vector<double> thresholds = DrawNumbers(length);
    if (DrawChance(0.7)) {
      for (double& threshold : thresholds) threshold = std::round(10 * threshold) / 10;
    }
    return DrawChance(0.6) ? Json(thresholds[0]) : Json(thresholds);
  }

  // Usually moves the value away from zero first, since most ranges include it.
  Value MakePositive(const Value& value, double minimum) {
    if (DrawChance(0.1)) return value;
    const bool is_clipped = DrawChance(0.5);
    if (!is_clipped) AppendNode({{"op", "multiply"}, {"inputs", {value.name, value.name}}}, value);
    AppendNode({{"op", is_clipped ? "maximum" : "add"},
                {"inputs", {is_clipped ? value.name : values_.back().name}},
                {"constant", minimum}},
               value);
    return values_.back();
  }

  void AddFunction(Value value) {
    static constexpr std::array kOperations = {
        "log",     "sqrt",    "inverse", "power",         "abs",       "relu",   "divide",
        "minimum", "maximum", "greater", "greater_equal", "chebyshev", "softmax"};
    const size_t index = DrawCount(0, kOperations.size() - 1);
    const std::string operation = kOperations[index];
    if (index < 4) value = MakePositive(value, operation == "sqrt" && DrawChance(0.3) ? 0 : 0.4);
    Json node = {{"op", operation}, {"inputs", {value.name}}};
    if (operation == "power") {
      node["exponent"] = DrawChance(0.5) ? DrawCount(0, 8) - 3.0 : 2 * DrawNumber();
    } else if (operation == "divide") {
      if (DrawChance(0.3)) {
        node["constant"] = DrawChance(0.5) ? Json(3) : Json(std::vector(value.length, -0.7));
      } else {
        node["inputs"].push_back(MakePositive(DrawPartner(value), 0.5).name);
      }
    } else if (operation == "chebyshev") {
      const double radius = DrawPowerOfTen(0, 2) * 2;
      node.update(
          {{"coefficients", DrawNumbers(DrawCount(1, 40))}, {"min", -radius}, {"max", radius}});
    } else if (index >= 7 && index <= 10) {
      if (DrawChance(0.7)) {
        node["constant"] = DrawThreshold(value.length);
      } else {
        node["inputs"].push_back(DrawPartner(value).name);
      }
    }
    AppendNode(std::move(node), std::move(value));
  }

  void AddNode(Value value) {
    if (kind_ == CircuitKind::kFunctions && !value.is_complex && DrawChance(0.5)) {
      return AddFunction(std::move(value));
    }
    // The last five are not affine, and the last three are for real values only.
    static constexpr std::array kOperations = {
        "add",        "subtract",  "multiply",    "multiply", "rotate",      "affine",
        "affine",     "sum",       "rolling_sum", "convolve", "concatenate", "cumulative_sum",
        "polynomial", "conjugate", "sigmoid",     "tanh",     "exp"};
    const std::string operation =
        kOperations[DrawCount(0, kOperations.size() - (is_affine_         ? 6
                                                       : value.is_complex ? 4
                                                                          : 1))];
    Json node = {{"op", operation}, {"inputs", {value.name}}};
    DrawFields(operation, node, value);
    AppendNode(std::move(node), std::move(value));
  }

  Json DrawOutputs() {
    const size_t last = values_.size() - 1;
    Json outputs = Json::array();
    for (size_t index = 0; index <= last; ++index) {
      if (index < last && !DrawChance(0.15)) continue;
      const bool is_switched = !is_affine_ && DrawChance(0.1);
      if (is_switched) {
        AppendNode({{"op", "switch_key"}, {"inputs", {values_[index].name}}, {"target", "archive"}},
                   values_[index]);
      }
      const bool is_rounded = !is_switched && kind_ == CircuitKind::kFunctions && DrawChance(0.2);
      if (is_rounded) {
        AppendNode({{"op", "round"},
                    {"inputs", {values_[index].name}},
                    {"resolution", DrawChance(0.5) ? 1 : 0.07}},
                   values_[index]);
      }
      outputs.push_back(values_[is_switched || is_rounded ? values_.size() - 1 : index].name);
    }
    return outputs;
  }

  std::mt19937_64 random_;
  const size_t max_length_;
  const CircuitKind kind_;
  const bool is_affine_ = kind_ == CircuitKind::kAffine;
  const bool has_extreme_numbers_ = DrawChance(0.15);
  std::vector<Value> values_;
  Json nodes_ = Json::array();
};

// Mostly the chain of `full` on a small ring, but also uneven and 60-bit primes.
absl::StatusOr<ckks::Parameters> DrawParameters(std::mt19937_64& random) {
  switch (random() % 20) {
    case 0:
      return ckks::Parameters::FromBitSizes(256, {60, 40, 40, 40, 40, 40, 40, 40, 40, 40, 60});
    case 1:
      return ckks::Parameters::FromBitSizes(256, {50, 36, 44, 38, 47, 35, 42, 50, 39, 45, 48});
    case 2:
      return ckks::Parameters::FromName("small");
    case 3:
      return ckks::Parameters::FromName("model-2048");
    default:
      return ckks::Parameters::FromName(random() % 2 == 0 ? "model-256" : "model-512");
  }
}

// The plan's keys for other roles, and rotations by powers of two or by random steps. Those are
// chain keys, or have the shape of one of the plan's keys.
std::vector<v1::KeySlice> DrawKeys(const v1::Plan& plan, std::mt19937_64& random) {
  const ckks::Parameters parameters = ckks::Parameters::FromProto(plan.parameters()).value();
  std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(plan);
  const v1::KeySlice model = keys.empty() ? v1::KeySlice() : keys[random() % keys.size()];
  const bool adds_hybrid_keys =
      model.has_shape() && (parameters.IsCatalogPool() || random() % 2 == 0);
  std::erase_if(keys, [&](const v1::KeySlice& key) {
    return key.role() == v1::KEY_ROLE_ROTATION && random() % 4 != 0;
  });
  const auto add_rotation = [&](size_t steps, size_t limb_count) {
    const uint32_t element = parameters.GetGaloisElement(static_cast<int64_t>(steps));
    if (element == ckks::kIdentityGaloisElement) return;
    v1::KeySlice key =
        plan::MakeKeySlice(v1::KEY_ROLE_ROTATION, element, adds_hybrid_keys ? 1 : limb_count);
    if (adds_hybrid_keys) *key.mutable_shape() = model.shape();
    plan::MergeKey(key, keys);
  };
  const size_t max_limb_count = parameters.GetMaxLimbCount();
  const bool has_powers = random() % 3 == 0;
  for (size_t steps = 1; has_powers && steps < parameters.GetSlotCount(); steps *= 2) {
    add_rotation(steps, max_limb_count);
  }
  for (size_t count = random() % 16; count > 0; --count) {
    const size_t unit = random() % 4 == 0 ? 1 : plan::GetRecordCapacity(plan);
    const size_t steps = random() % parameters.GetSlotCount() * unit;
    add_rotation(steps, random() % 3 == 0 ? 1 + random() % max_limb_count : max_limb_count);
  }
  return keys;
}

absl::Status MakeViolation(std::string_view message) {
  return MakeError(ErrorCode::kVerificationFailed, message);
}

absl::Status CheckSlicesAreNecessary(const Circuit& circuit, const v1::Plan& plan,
                                     LocalRunner& runner, std::mt19937_64& random) {
  const std::vector<Records> inputs = DrawInputs(circuit, 1, random);
  v1::Plan lone_plan = plan;
  lone_plan.clear_merged_plans();
  std::vector<v1::KeySlice> keys = plan::GetRequiredKeys(lone_plan);
  std::ranges::shuffle(keys, random);
  keys.resize(std::min(keys.size(), kMaxRemovedSliceCount));
  for (const v1::KeySlice& key : keys) {
    const absl::Status status = runner.Run(circuit, plan, inputs, {.shortened_key = key}).status();
    if (HasErrorCode(status, ErrorCode::kMissingKey)) continue;
    return MakeViolation(fmt::format("without the {}, the job ends with {}",
                                     ckks::DescribeKeySlice(key), status.ToString()));
  }
  return absl::OkStatus();
}

std::set<std::string> ListFeatures(const v1::Plan& plan) {
  std::set<std::string> features = {fmt::format("ring degree {}", plan.parameters().ring_degree())};
  const auto add_feature = [&](const char* name, bool is_present) {
    if (is_present) features.insert(name);
  };
  add_feature("a reserved known answer", plan.reserves_known_answer());
  add_feature(plan.record_ranges().has_client_offsets() ? "merging by addition"
              : plan::RepeatsRanges(plan)               ? "merging by selection"
                                                        : "merging by rotation",
              plan.has_record_ranges());
  for (const auto* input : plan::ListBlocks(plan.inputs())) {
    add_feature("folded inputs", input->compact_format().is_folded());
    add_feature("segments", !plan.inputs(0).blocks().empty() && plan.records_per_chunk() == 1 &&
                                !plan.has_coefficient_layout());
    add_feature("pairs", input->has_paired_elements());
    add_feature("repeated inputs", input->compact_format().repetition_count() > 1);
  }
  for (const auto* output : plan::ListBlocks(plan.outputs())) {
    add_feature("lanes", output->lane_period() > 0);
    add_feature("compact results", output->has_compact_format());
    add_feature("repeated slots", output->compact_format().repetition_count() > 1);
  }
  const uint32_t stride = plan.coefficient_layout().record_stride();
  add_feature("columns in slots",
              stride == 0 && !plan.inputs(0).blocks().empty() && plan.records_per_chunk() > 1);
  add_feature("columns in coefficients", stride == 1);
  for (const v1::PlanConstant& constant : plan.constants()) {
    add_feature("kernels", constant.has_kernel());
    add_feature("weight blocks", constant.has_block_term());
  }
  for (const v1::Stage& stage : plan.stages()) {
    for (const v1::KeySlice& key : stage.keys()) {
      add_feature(key.has_shape() ? "hybrid keys" : "chain keys", true);
      add_feature("cubic keys", key.role() == v1::KEY_ROLE_CUBIC_RELINEARIZATION);
    }
    for (const v1::Instruction& instruction : stage.instructions()) {
      add_feature("two-prime digits", instruction.allows_two_prime_digits());
      add_feature("means", instruction.mask_records().divides_by_record_count());
      add_feature("hoisted sums", instruction.sum_rotations().is_unweighted());
      add_feature("fitted rescales", instruction.rescale().source_primes() != 0);
    }
  }
  return features;
}

// Half of the tasks have the most members, whose noise the bound is for.
absl::Status CheckMergedPlans(const Circuit& circuit, const v1::Plan& plan, LocalRunner& runner,
                              std::mt19937_64& random, RandomCircuitOutcome& outcome) {
  for (int index = 0; index < plan.merged_plans_size(); ++index) {
    const uint64_t max_record_count =
        random() % 2 == 0
            ? 1
            : std::min<uint64_t>(plan.max_records(), plan.records_per_chunk() / 2 + 1);
    std::vector<std::vector<Records>> jobs(plan.merged_plans(index).merging().max_member_count());
    for (std::vector<Records>& job : jobs) {
      job = DrawInputs(circuit, 1 + random() % max_record_count, random);
    }
    KL_ASSIGN_OR_RETURN(const RunReport report, runner.RunMerged(circuit, plan, jobs, index));
    outcome.bound_fraction = std::max(outcome.bound_fraction, report.bound_fraction);
    if (report.bound_fraction <= 1) continue;
    return MakeViolation(fmt::format("{} merged jobs have the error {}, which is {} of a bound",
                                     report.job_count, report.error, report.bound_fraction));
  }
  return absl::OkStatus();
}

absl::Status CheckPlan(const Circuit& circuit, const v1::Plan& plan, std::mt19937_64& random,
                       RandomCircuitOutcome& outcome) {
  KL_RETURN_IF_ERROR(plan::ParsePlan(plan.SerializeAsString()).status());
  const size_t record_count =
      plan.is_per_batch() && random() % 2 == 0 &&
              plan.max_records() <= 40 * plan.records_per_chunk()
          ? plan.max_records()
          : 1 + random() % std::min<size_t>(plan.max_records(), 3 * plan.records_per_chunk());
  LocalRunner runner(ckks::Parameters::FromProto(plan.parameters()).value());
  const std::vector<Records> inputs = DrawInputs(circuit, record_count, random);
  KL_ASSIGN_OR_RETURN(const RunReport report,
                      runner.Run(circuit, plan, inputs, {0.5 * (random() % 3)}));
  outcome.bound_fraction = report.bound_fraction;
  if (report.bound_fraction > 1 || plan.error_bound() > circuit.max_error) {
    return MakeViolation(fmt::format("error {}, bound {}, max_error {}, fraction of a bound {}",
                                     report.error, plan.error_bound(), circuit.max_error,
                                     report.bound_fraction));
  }
  if (plan::GetSafeOutputCount(plan) < plan::kMinSafeOutputCount) {
    return MakeViolation(fmt::format("safe output count {}", plan::GetSafeOutputCount(plan)));
  }
  KL_RETURN_IF_ERROR(CheckMergedPlans(circuit, plan, runner, random, outcome));
  outcome.features = ListFeatures(plan);
  outcome.removed_slice_count = std::min(plan::GetRequiredKeys(plan).size(), kMaxRemovedSliceCount);
  return CheckSlicesAreNecessary(circuit, plan, runner, random);
}

}  // namespace

std::string GenerateRandomCircuit(uint64_t seed, size_t max_length, CircuitKind kind) {
  return CircuitGenerator(seed, max_length, kind).Generate().dump();
}

absl::StatusOr<RandomCircuitOutcome> CheckRandomCircuit(
    uint64_t seed, const std::optional<ckks::ParameterChoice>& fixed_choice, bool has_functions) {
  std::mt19937_64 random(~seed);
  KL_ASSIGN_OR_RETURN(const ckks::Parameters drawn_parameters, DrawParameters(random));
  const ckks::ParameterChoice choice = fixed_choice.value_or(drawn_parameters);
  // Only `auto` has the layouts that these kinds take, and the columns that suit short vectors.
  constexpr std::array kKinds = {CircuitKind::kAny, CircuitKind::kAffine, CircuitKind::kAny,
                                 CircuitKind::kDotProducts};
  const size_t slot_count =
      (choice.GetFixed() ? *choice.GetFixed() : ckks::GetCatalog().back()).GetSlotCount();
  // A long vector takes seconds in a large ring.
  const bool is_long = slot_count <= 1024 ? seed % 8 == 7 : seed % 64 == 63;
  const CircuitKind kind = has_functions       ? CircuitKind::kFunctions
                           : is_long           ? CircuitKind::kLongVectors
                           : choice.GetFixed() ? CircuitKind::kAny
                                               : kKinds[seed % 4];
  const bool is_large_batch = !choice.GetFixed() && seed % 4 == 2;
  const size_t max_length = is_long ? slot_count * (slot_count <= 1024 ? 5 : 2)
                            : is_large_batch || (has_functions && seed % 2 == 0)
                                ? 6
                                : std::min<size_t>(256, slot_count);
  const std::string json = GenerateRandomCircuit(seed, max_length, kind);
  KL_ASSIGN_OR_RETURN(Circuit circuit, ParseCircuit(json));
  // By default, few circuits of this size merge.
  if (seed % 3 == 0) circuit.merge_jobs = true;
  circuit.has_chebyshev_inputs = seed % 5 != 0;
  if (has_functions) {
    const absl::Status status = CheckExpansion(circuit, 32, random).status();
    if (HasErrorCode(status, ErrorCode::kVerificationFailed)) {
      return AddContext(status, fmt::format("{:.20000}", json));
    }
  }
  CompileOptions options{.objective =
                             random() % 4 == 0 ? Objective::kConventional : Objective::kKeyAware};
  if (random() % 4 == 0) options.variant = static_cast<TransformVariant>(random() % 6);
  options.key_form = random() % 3 == 0 ? KeyForm::kChain : KeyForm::kHybrid;
  if (random() % 2 == 0) options.record_count = uint64_t{1} << random() % 12;
  if (is_large_batch) options.record_count = plan::kUnboundedBatchClass;
  absl::StatusOr<v1::Plan> plan = Compile(circuit, choice, options);
  if (HasErrorCode(plan.status(), ErrorCode::kInvalidCircuit)) {
    return RandomCircuitOutcome{std::string(plan.status().message())};
  }
  if (!plan.ok()) return plan.status();

  RandomCircuitOutcome outcome{.has_random_keys = random() % 3 != 0};
  const std::vector<v1::KeySlice> selected_keys = plan::GetRequiredKeys(*plan);
  if (outcome.has_random_keys) {
    options.available_keys = DrawKeys(*plan, random);
    plan = Compile(circuit, choice, options);
    outcome.has_random_keys = plan.ok();
  }
  if (!outcome.has_random_keys) {
    options.available_keys = selected_keys;
    KL_ASSIGN_OR_RETURN(plan, Compile(circuit, choice, options));
  }
  for (const v1::KeySlice& key : plan::GetRequiredKeys(*plan)) {
    if (!plan::ContainsKey(*options.available_keys, key))
      return MakeViolation("an unavailable key");
  }
  const absl::Status status = CheckPlan(circuit, *plan, random, outcome);
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  for (size_t index = circuit.input_count; index < is_used.size(); ++index) {
    if (is_used[index]) outcome.features.emplace(GetTraits(circuit.nodes[index].operation).name);
  }
  if (!status.ok())
    return AddContext(status, fmt::format("{:.20000} at {}", json, choice.GetName()));
  return outcome;
}

}  // namespace keylease::compiler::test
