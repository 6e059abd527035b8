// Records of an input that can be read only once, or that may change while a job runs.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/encrypted_spool.h"
#include "client/records/records.h"

namespace keylease::client {

// Holds any number of records in bounded memory, with no cleartext on a disk. Append all records
// before the first Rewind. Not thread-safe.
class SpooledRecords final : public RecordSource {
 public:
  explicit SpooledRecords(size_t column_count) : column_count_(column_count) {}

  size_t GetColumnCount() const { return column_count_; }
  // `record` has GetColumnCount() values.
  absl::Status Append(std::span<const double> record);
  // Returns up to `max_record_count` further records, row-major.
  absl::StatusOr<std::vector<double>> ReadRecords(uint64_t max_record_count);

  absl::Status Rewind(size_t column_count) override;
  absl::StatusOr<bool> ReadRecord(std::span<double> values) override;
  std::string DescribeValue(size_t column_index) const override;

 private:
  size_t GetRecordBytes() const { return column_count_ * sizeof(double); }

  const size_t column_count_;
  EncryptedSpool spool_;
  EncryptedSpool::Reader reader_{spool_};
};

}  // namespace keylease::client
