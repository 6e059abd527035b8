#include "client/record_validation.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::client {

absl::Status MakeValueError(const v1::PlanInput& input, size_t column_index, double value,
                            std::string_view location) {
  if (std::isnan(value)) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("{}: the value of input {} is missing (NaN); fill it in or remove "
                                 "the record",
                                 location, QuoteText(input.name())));
  }
  return MakeError(ErrorCode::kInputOutOfRange,
                   fmt::format("{}: {} is outside the range [{}, {}] of input {}; correct the "
                               "value, or widen the range and register the circuit again",
                               location, value, input.minimum(column_index),
                               input.maximum(column_index), QuoteText(input.name())));
}

void InvalidRecords::AddError(absl::Status error) {
  is_record_valid_ = false;
  if (error_count_++ < kMaxListedErrorCount) listed_errors_.push_back(std::move(error));
}

bool InvalidRecords::EndRecord() {
  ++record_count_;
  if (!is_record_valid_) ++invalid_record_count_;
  return std::exchange(is_record_valid_, true);
}

bool InvalidRecords::IsRefusalComplete() const {
  return policy_ == OnInvalid::kRefuse && error_count_ > kMaxListedErrorCount;
}

absl::Status InvalidRecords::GetRefusal() const {
  const bool has_valid_record = invalid_record_count_ < record_count_;
  if (error_count_ == 0 || (policy_ == OnInvalid::kSkip && has_valid_record)) {
    return absl::OkStatus();
  }
  std::vector<std::string> lines;
  lines.reserve(listed_errors_.size() + 1);
  for (const absl::Status& error : listed_errors_) lines.emplace_back(error.message());
  if (error_count_ > lines.size()) lines.emplace_back("further cells are invalid too");
  return MakeError(GetErrorCode(listed_errors_[0]), fmt::format("{}", fmt::join(lines, "\n")));
}

}  // namespace keylease::client
