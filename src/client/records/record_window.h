// The second pass over an input's records, which must give the values of the first.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "client/records/records.h"

namespace keylease::client {

// What the first pass over one input has read.
struct RecordChecksums {
  uint64_t record_count = 0;
  // One per group of consecutive records, of about 512 KiB. They are valid in this process only.
  std::vector<uint64_t> groups;
};

// Reads all records of `source` from its current position.
absl::StatusOr<RecordChecksums> ComputeRecordChecksums(RecordSource& source, size_t column_count);

// Holds whole groups of records in memory. Its const methods are thread-safe.
class RecordWindow {
 public:
  // `source` is at its first record. It and `checksums` must outlive the window. `description`
  // names the input in error messages.
  RecordWindow(RecordSource& source, size_t column_count, const RecordChecksums& checksums,
               std::string description);

  // Moves the window to cover the records from `begin_index` to `end_index`. `begin_index` is zero
  // or the previous `end_index`. Fails with INVALID_INPUT if the record count has changed.
  absl::Status Advance(uint64_t begin_index, uint64_t end_index);
  std::span<const double> GetRecords(uint64_t first_index, size_t record_count) const;
  // Fails with INVALID_INPUT unless the window holds the values of the first pass. Call it after
  // their last use.
  absl::Status Verify() const;

 private:
  absl::Status MakeCountError() const;

  RecordSource& source_;
  const size_t column_count_;
  const RecordChecksums& checksums_;
  const std::string description_;
  // The first of a group.
  uint64_t first_index_ = 0;
  std::vector<double> values_;
};

}  // namespace keylease::client
