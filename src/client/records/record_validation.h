// What becomes of the records that have invalid values.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "absl/status/status.h"

namespace keylease::client {

enum class OnInvalid {
  // No record is encrypted.
  kRefuse,
  // Invalid records are left out of the batch, and their rows of the result are empty.
  kSkip,
};

// Collects the errors of a batch's invalid cells, in bounded memory. Not thread-safe.
class InvalidRecords {
 public:
  static constexpr size_t kMaxListedErrorCount = 20;

  explicit InvalidRecords(OnInvalid policy = OnInvalid::kRefuse) : policy_(policy) {}

  // Adds an error of the current record.
  void AddError(absl::Status error);
  // Ends the current record, and returns whether it is valid.
  bool EndRecord();

  // Whether the batch will be refused, and reading further records would not change the message.
  bool IsRefusalComplete() const;
  // Returns the listed errors, under the code of the first, if the policy refuses them or if no
  // record is valid.
  absl::Status GetRefusal() const;

  uint64_t GetInvalidRecordCount() const { return invalid_record_count_; }
  const std::vector<absl::Status>& GetListedErrors() const { return listed_errors_; }

 private:
  OnInvalid policy_;
  std::vector<absl::Status> listed_errors_;
  uint64_t error_count_ = 0;
  uint64_t record_count_ = 0;
  uint64_t invalid_record_count_ = 0;
  bool is_record_valid_ = true;
};

}  // namespace keylease::client
