#include "client/records/record_window.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace keylease::client {
namespace {

uint64_t GetGroupRecordCount(size_t column_count) {
  constexpr size_t kGroupValueCount = 65'536;
  return std::max<size_t>(1, kGroupValueCount / column_count);
}

uint64_t UpdateChecksum(uint64_t checksum, std::span<const double> record) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  const std::string_view bytes(reinterpret_cast<const char*>(record.data()), record.size_bytes());
  return checksum * kOddMultiplier + std::hash<std::string_view>()(bytes);
}

}  // namespace

absl::StatusOr<RecordChecksums> ComputeRecordChecksums(RecordSource& source, size_t column_count) {
  const uint64_t group_record_count = GetGroupRecordCount(column_count);
  std::vector<double> record(column_count);
  for (RecordChecksums checksums;; ++checksums.record_count) {
    KL_ASSIGN_OR_RETURN(const bool has_record, source.ReadRecord(record));
    if (!has_record) return checksums;
    if (checksums.record_count == checksums.groups.size() * group_record_count) {
      checksums.groups.push_back(0);
    }
    checksums.groups.back() = UpdateChecksum(checksums.groups.back(), record);
  }
}

RecordWindow::RecordWindow(RecordSource& source, size_t column_count,
                           const RecordChecksums& checksums, std::string description)
    : source_(source),
      column_count_(column_count),
      checksums_(checksums),
      description_(std::move(description)) {}

absl::Status RecordWindow::Advance(uint64_t begin_index, uint64_t end_index) {
  const uint64_t group_size = GetGroupRecordCount(column_count_);
  const uint64_t dropped_count = begin_index / group_size * group_size - first_index_;
  values_.erase(values_.begin(), values_.begin() + dropped_count * column_count_);
  first_index_ += dropped_count;
  const uint64_t group_end_index =
      std::min(checksums_.record_count, (end_index + group_size - 1) / group_size * group_size);
  size_t offset = values_.size();
  values_.resize((group_end_index - first_index_) * column_count_);
  for (; offset < values_.size(); offset += column_count_) {
    KL_ASSIGN_OR_RETURN(const bool has_record,
                        source_.ReadRecord({&values_[offset], column_count_}));
    if (!has_record) return MakeCountError();
  }
  if (end_index < checksums_.record_count) return absl::OkStatus();
  std::vector<double> extra_record(column_count_);
  return source_.ReadRecord(extra_record).value_or(false) ? MakeCountError() : absl::OkStatus();
}

std::span<const double> RecordWindow::GetRecords(uint64_t first_index, size_t record_count) const {
  return std::span(values_).subspan((first_index - first_index_) * column_count_,
                                    record_count * column_count_);
}

absl::Status RecordWindow::Verify() const {
  const uint64_t group_size = GetGroupRecordCount(column_count_);
  const uint64_t end_index = first_index_ + values_.size() / column_count_;
  for (uint64_t begin = first_index_; begin < end_index; begin += group_size) {
    const uint64_t end = std::min(end_index, begin + group_size);
    uint64_t checksum = 0;
    for (uint64_t index = begin; index < end; ++index) {
      checksum = UpdateChecksum(checksum, GetRecords(index, 1));
    }
    if (checksum == checksums_.groups[begin / group_size]) continue;
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("a value in records {} to {} of {} changed during encryption, "
                                 "through a concurrent write or a hardware fault; try again",
                                 begin + 1, end, description_));
  }
  return absl::OkStatus();
}

absl::Status RecordWindow::MakeCountError() const {
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("the record count of {} changed during encryption; try again", description_));
}

}  // namespace keylease::client
