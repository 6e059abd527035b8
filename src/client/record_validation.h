// Validation of cleartext values against a plan, and what becomes of the records that fail it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// Whether `value` may be encrypted as that column of `input`.
inline bool IsValidValue(const v1::PlanInput& input, size_t column_index, double value) {
  return value >= input.minimum(column_index) && value <= input.maximum(column_index);
}

// Returns INVALID_INPUT or INPUT_OUT_OF_RANGE for a value that IsValidValue refuses. `location` is
// as in `row 7, column "age"`.
absl::Status MakeValueError(const v1::PlanInput& input, size_t column_index, double value,
                            std::string_view location);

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
