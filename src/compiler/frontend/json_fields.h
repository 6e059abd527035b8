// Typed access to the fields of a circuit's JSON objects. Every error is INVALID_CIRCUIT.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace keylease::compiler {

using Json = nlohmann::json;

template <typename... Arguments>
absl::Status MakeCircuitError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(ErrorCode::kInvalidCircuit,
                   fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Refuses deep nesting, too many values and repeated keys. Does not depend on the locale.
absl::StatusOr<Json> ParseJson(std::string_view text);

// In these functions, `label` names the value in messages.
absl::StatusOr<double> ReadNumber(const Json& value, std::string_view label);
absl::StatusOr<uint64_t> ReadCount(const Json& value, std::string_view label, uint64_t minimum,
                                   uint64_t maximum);
absl::StatusOr<std::vector<double>> ReadNumbers(const Json& value, std::string_view label,
                                                size_t max_count);

// Reads one object and records which fields were requested. A Get method without a default
// value fails if its field is absent.
class FieldReader {
 public:
  static absl::StatusOr<FieldReader> Create(const Json& object);

  bool HasField(const std::string& field);
  absl::StatusOr<const Json*> GetField(const std::string& field);
  absl::StatusOr<const Json*> GetArray(const std::string& field, size_t min_count,
                                       size_t max_count);
  absl::StatusOr<std::string> GetText(const std::string& field);
  absl::StatusOr<std::vector<std::string>> GetTexts(const std::string& field, size_t max_count);
  absl::StatusOr<uint64_t> GetCount(const std::string& field, uint64_t minimum, uint64_t maximum);
  absl::StatusOr<std::vector<double>> GetNumbers(const std::string& field, size_t max_count);
  absl::StatusOr<double> GetNumber(const std::string& field, double default_value);
  absl::StatusOr<bool> GetBoolean(const std::string& field, bool default_value);
  // Accepts one number, or one per element. Returns `length` numbers.
  absl::StatusOr<std::vector<double>> GetElementNumbers(const std::string& field, size_t length);

  // Fails if the object has a field that was never requested, other than "description".
  absl::Status CheckNoUnknownField() const;

 private:
  explicit FieldReader(const Json& object) : object_(&object) {}

  const Json* object_;
  std::set<std::string> known_fields_ = {"description"};
};

}  // namespace keylease::compiler
