#include "compiler/frontend/json_fields.h"

#include <algorithm>
#include <cmath>

#include "base/identifiers.h"
#include "compiler/frontend/circuit.h"

namespace keylease::compiler {
namespace {

// Circuit, nodes, node, weights, row.
constexpr size_t kMaxNestingDepth = 5;
constexpr size_t kMaxValueCount = 2 * kMaxWeightCount;
constexpr size_t kMaxTextBytes = 256;

class LimitChecker final : public nlohmann::json_sax<Json> {
 public:
  const absl::Status& GetStatus() const { return status_; }

  bool null() override { return CountValue(); }
  bool boolean(bool /*value*/) override { return CountValue(); }
  bool number_integer(number_integer_t /*value*/) override { return CountValue(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return CountValue(); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override {
    return CountValue();
  }
  bool string(string_t& /*value*/) override { return CountValue(); }
  bool binary(binary_t& /*value*/) override { return CountValue(); }
  bool start_object(size_t /*size*/) override { return OpenContainer(); }
  bool start_array(size_t /*size*/) override { return OpenContainer(); }
  bool end_object() override { return CloseContainer(); }
  bool end_array() override { return CloseContainer(); }

  bool key(string_t& name) override {
    if (open_keys_.back().insert(name).second) return true;
    return Fail(MakeCircuitError("field {} appears twice in one object", QuoteText(name)));
  }

  bool parse_error(size_t position, const std::string& token,
                   const Json::exception& /*error*/) override {
    return Fail(MakeCircuitError("the circuit is not valid JSON: error at byte {}, near {}",
                                 position, QuoteText(token)));
  }

 private:
  bool Fail(absl::Status status) {
    status_ = std::move(status);
    return false;
  }

  bool CountValue() {
    return ++value_count_ <= kMaxValueCount ||
           Fail(MakeCircuitError("the circuit has more than {} JSON values", kMaxValueCount));
  }

  bool OpenContainer() {
    open_keys_.emplace_back();
    if (open_keys_.size() <= kMaxNestingDepth) return CountValue();
    return Fail(MakeCircuitError("the JSON is nested more than {} levels deep", kMaxNestingDepth));
  }

  bool CloseContainer() {
    open_keys_.pop_back();
    return true;
  }

  absl::Status status_;
  size_t value_count_ = 0;
  std::vector<std::set<std::string>> open_keys_;
};

absl::Status CheckArray(const Json& value, std::string_view label, size_t min_count,
                        size_t max_count) {
  if (!value.is_array()) {
    return MakeCircuitError("{} must be an array, but has type {}", label, value.type_name());
  }
  if (value.size() >= min_count && value.size() <= max_count) return absl::OkStatus();
  return MakeCircuitError("{} has {} entries, but must have {} to {}", label, value.size(),
                          min_count, max_count);
}

absl::StatusOr<std::string> ReadText(const Json& value, std::string_view label) {
  if (!value.is_string()) {
    return MakeCircuitError("{} must be a string, but has type {}", label, value.type_name());
  }
  const auto& text = value.get_ref<const std::string&>();
  const bool has_control_character = std::any_of(
      text.begin(), text.end(), [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; });
  if (text.empty() || text.size() > kMaxTextBytes || has_control_character) {
    return MakeCircuitError("{} is {}, but must have 1 to {} bytes and no control character", label,
                            QuoteText(text), kMaxTextBytes);
  }
  return text;
}

}  // namespace

absl::StatusOr<Json> ParseJson(std::string_view text) {
  LimitChecker checker;
  if (!Json::sax_parse(text, &checker)) return checker.GetStatus();
  return Json::parse(text);
}

absl::StatusOr<double> ReadNumber(const Json& value, std::string_view label) {
  if (!value.is_number()) {
    return MakeCircuitError("{} must be a number, but has type {}", label, value.type_name());
  }
  const auto number = value.get<double>();
  if (std::abs(number) <= kMaxNumber) return number;
  return MakeCircuitError("{} is {}, but its magnitude must be at most {}", label, number,
                          kMaxNumber);
}

absl::StatusOr<uint64_t> ReadCount(const Json& value, std::string_view label, uint64_t minimum,
                                   uint64_t maximum) {
  KL_ASSIGN_OR_RETURN(const double number, ReadNumber(value, label));
  if (number == std::floor(number) && number >= minimum && number <= maximum) {
    return static_cast<uint64_t>(number);
  }
  return MakeCircuitError("{} is {}, but must be an integer from {} to {}", label, number, minimum,
                          maximum);
}

absl::StatusOr<std::vector<double>> ReadNumbers(const Json& value, std::string_view label,
                                                size_t max_count) {
  KL_RETURN_IF_ERROR(CheckArray(value, label, 1, max_count));
  const std::string entry_label = fmt::format("an entry of {}", label);
  std::vector<double> numbers;
  for (const Json& entry : value) {
    KL_ASSIGN_OR_RETURN(numbers.emplace_back(), ReadNumber(entry, entry_label));
  }
  return numbers;
}

absl::StatusOr<FieldReader> FieldReader::Create(const Json& object) {
  if (object.is_object()) return FieldReader(object);
  return MakeCircuitError("expected an object, but found type {}", object.type_name());
}

bool FieldReader::HasField(const std::string& field) {
  known_fields_.insert(field);
  return object_->contains(field);
}

absl::StatusOr<const Json*> FieldReader::GetField(const std::string& field) {
  if (HasField(field)) return &object_->at(field);
  return MakeCircuitError("field \"{}\" is missing", field);
}

absl::StatusOr<const Json*> FieldReader::GetArray(const std::string& field, size_t min_count,
                                                  size_t max_count) {
  KL_ASSIGN_OR_RETURN(const Json* value, GetField(field));
  KL_RETURN_IF_ERROR(CheckArray(*value, QuoteText(field), min_count, max_count));
  return value;
}

absl::StatusOr<std::string> FieldReader::GetText(const std::string& field) {
  KL_ASSIGN_OR_RETURN(const Json* value, GetField(field));
  return ReadText(*value, QuoteText(field));
}

absl::StatusOr<std::vector<std::string>> FieldReader::GetTexts(const std::string& field,
                                                               size_t max_count) {
  KL_ASSIGN_OR_RETURN(const Json* array, GetArray(field, 1, max_count));
  const std::string label = fmt::format("an entry of \"{}\"", field);
  std::vector<std::string> texts;
  for (const Json& entry : *array) {
    KL_ASSIGN_OR_RETURN(texts.emplace_back(), ReadText(entry, label));
  }
  return texts;
}

absl::StatusOr<uint64_t> FieldReader::GetCount(const std::string& field, uint64_t minimum,
                                               uint64_t maximum) {
  KL_ASSIGN_OR_RETURN(const Json* value, GetField(field));
  return ReadCount(*value, QuoteText(field), minimum, maximum);
}

absl::StatusOr<std::vector<double>> FieldReader::GetNumbers(const std::string& field,
                                                            size_t max_count) {
  KL_ASSIGN_OR_RETURN(const Json* value, GetField(field));
  return ReadNumbers(*value, QuoteText(field), max_count);
}

absl::StatusOr<std::vector<double>> FieldReader::GetElementNumbers(const std::string& field,
                                                                   size_t length) {
  KL_ASSIGN_OR_RETURN(const Json* value, GetField(field));
  if (!value->is_array()) {
    KL_ASSIGN_OR_RETURN(const double number, ReadNumber(*value, QuoteText(field)));
    return std::vector<double>(length, number);
  }
  if (value->size() == length) return GetNumbers(field, length);
  return MakeCircuitError("\"{}\" has {} entries, but must be one number or an array of {}", field,
                          value->size(), length);
}

absl::Status FieldReader::CheckNoUnknownField() const {
  for (const auto& item : object_->items()) {
    if (known_fields_.contains(item.key())) continue;
    return MakeCircuitError("field {} is unknown here; the fields are {}", QuoteText(item.key()),
                            fmt::join(known_fields_, ", "));
  }
  return absl::OkStatus();
}

}  // namespace keylease::compiler
