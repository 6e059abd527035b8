#include "client/records/record_validation.h"

#include <fmt/format.h>

#include <string>
#include <utility>

#include "base/status.h"

namespace keylease::client {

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
