// Cleartext records on their way into and out of a job.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::client {

// The records of one circuit input. Each pass over them must give the same values. A record has
// one number per element, or two for a complex input: real, then imaginary. If the input has
// preprocessing, a record has the columns that this reads (preprocessing.h). Not thread-safe.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Starts a pass at the first record. Each record must have `column_count` numbers.
  virtual absl::Status Rewind(size_t column_count) = 0;
  // Fills `values` with the next record. Returns false after the last.
  virtual absl::StatusOr<bool> ReadRecord(std::span<double> values) = 0;
  // Locates a value of the record just read for an error message, as in `row 7, column "age"`.
  virtual std::string DescribeValue(size_t column_index) const = 0;
};

// By input name.
using InputSources = std::map<std::string, std::shared_ptr<RecordSource>>;

// The CRC-32C of `values`. `checksum` is that of the preceding ones.
uint32_t ComputeValueChecksum(std::span<const double> values, uint32_t checksum = 0);

// Returns a source over row-major `values`, which must outlive it. `column_names`, if there is one
// per column, appear in error messages. A pass ends with VERIFICATION_FAILED if the values that it
// has returned do not have `expected_checksum`.
std::shared_ptr<RecordSource> MakeMatrixSource(std::span<const double> values, size_t column_count,
                                               std::vector<std::string> column_names = {},
                                               std::optional<uint32_t> expected_checksum = {});

// The same, with the column names of the plan's input `name`.
std::shared_ptr<RecordSource> MakeInputSource(const v1::Plan& plan, const std::string& name,
                                              std::span<const double> values, size_t column_count,
                                              std::optional<uint32_t> expected_checksum = {});

// The rows that a caller gave for one input, skipped ones included.
struct InputRowCount {
  // Such as `input "age"`.
  std::string description;
  uint64_t row_count = 0;
};

// The inputs of a job are joined by position. Fails with INVALID_INPUT unless all counts are equal.
absl::Status CheckSameRowCount(std::span<const InputRowCount> inputs);

// Consecutive rows of a result. Each row has the plan's outputs side by side, and a complex
// element takes two columns.
struct ResultRows {
  uint64_t first_row_index = 0;
  size_t row_count = 0;
  size_t column_count = 0;
  // Row-major.
  std::vector<double> values;
  // By name, why this host cannot decrypt an output. Its values are NaN.
  std::map<std::string, std::string> unreadable_outputs;
};

// Receives the rows of a result in order. If the operation fails later, discard all of them.
using ResultSink = std::function<absl::Status(const ResultRows&)>;

// Returns a sink that appends to `rows`, which must outlive it.
ResultSink MakeCollectingSink(ResultRows& rows);

}  // namespace keylease::client
