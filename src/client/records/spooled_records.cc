#include "client/records/spooled_records.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace keylease::client {

absl::Status SpooledRecords::Append(std::span<const double> record) {
  return spool_.Append(std::as_bytes(record));
}

absl::StatusOr<std::vector<double>> SpooledRecords::ReadRecords(uint64_t max_record_count) {
  const uint64_t record_count =
      std::min(max_record_count, reader_.GetRemainingBytes() / GetRecordBytes());
  std::vector<double> records(record_count * column_count_);
  KL_RETURN_IF_ERROR(reader_.Read(std::as_writable_bytes(std::span(records))));
  return records;
}

absl::Status SpooledRecords::Rewind(size_t column_count) {
  reader_ = EncryptedSpool::Reader(spool_);
  if (column_count == column_count_) return absl::OkStatus();
  return MakeError(
      ErrorCode::kInvalidInput,
      fmt::format("expected records of {} columns, but got {}", column_count, column_count_));
}

absl::StatusOr<bool> SpooledRecords::ReadRecord(std::span<double> values) {
  if (reader_.GetRemainingBytes() == 0) return false;
  KL_RETURN_IF_ERROR(reader_.Read(std::as_writable_bytes(values)));
  return true;
}

std::string SpooledRecords::DescribeValue(size_t column_index) const {
  return fmt::format("record {}, column {}",
                     (spool_.GetSize() - reader_.GetRemainingBytes()) / GetRecordBytes(),
                     column_index + 1);
}

}  // namespace keylease::client
