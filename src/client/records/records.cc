#include "client/records/records.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/crc32c.h"
#include "base/identifiers.h"
#include "base/status.h"

namespace keylease::client {
namespace {

class MatrixSource final : public RecordSource {
 public:
  MatrixSource(std::span<const double> values, size_t column_count,
               std::vector<std::string> column_names, std::optional<uint32_t> expected_checksum)
      : values_(values),
        column_count_(column_count),
        column_names_(std::move(column_names)),
        expected_checksum_(expected_checksum) {}

  absl::Status Rewind(size_t column_count) override {
    if (column_count != column_count_ || values_.size() % column_count != 0) {
      return MakeError(
          ErrorCode::kInvalidInput,
          fmt::format("expected records of {} columns, but got {} values in {} columns",
                      column_count, values_.size(), column_count_));
    }
    next_row_index_ = 0;
    checksum_ = 0;
    return absl::OkStatus();
  }

  absl::StatusOr<bool> ReadRecord(std::span<double> values) override {
    const size_t offset = next_row_index_ * column_count_;
    if (offset == values_.size()) {
      if (checksum_ == expected_checksum_.value_or(checksum_)) return false;
      return MakeError(ErrorCode::kVerificationFailed,
                       "the records have changed in memory during the call; do not modify them "
                       "until it returns, or else test the host's memory");
    }
    std::copy_n(values_.begin() + offset, column_count_, values.begin());
    if (expected_checksum_)
      checksum_ = ComputeValueChecksum(values.first(column_count_), checksum_);
    ++next_row_index_;
    return true;
  }

  std::string DescribeValue(size_t column_index) const override {
    return fmt::format("row index {}, column {}", next_row_index_ - 1,
                       column_names_.size() == column_count_
                           ? QuoteText(column_names_[column_index])
                           : fmt::format("index {}", column_index));
  }

 private:
  const std::span<const double> values_;
  const size_t column_count_;
  const std::vector<std::string> column_names_;
  const std::optional<uint32_t> expected_checksum_;
  size_t next_row_index_ = 0;
  // Of the records of the current pass.
  uint32_t checksum_ = 0;
};

}  // namespace

uint32_t ComputeValueChecksum(std::span<const double> values, uint32_t checksum) {
  return ExtendCrc32c(checksum,
                      {reinterpret_cast<const char*>(values.data()), values.size_bytes()});
}

std::shared_ptr<RecordSource> MakeMatrixSource(std::span<const double> values, size_t column_count,
                                               std::vector<std::string> column_names,
                                               std::optional<uint32_t> expected_checksum) {
  return std::make_shared<MatrixSource>(values, column_count, std::move(column_names),
                                        expected_checksum);
}

std::shared_ptr<RecordSource> MakeInputSource(const v1::Plan& plan, const std::string& name,
                                              std::span<const double> values, size_t column_count,
                                              std::optional<uint32_t> expected_checksum) {
  std::vector<std::string> columns;
  for (const v1::PlanInput& input : plan.inputs()) {
    if (input.name() == name) columns.assign(input.columns().begin(), input.columns().end());
  }
  return MakeMatrixSource(values, column_count, std::move(columns), expected_checksum);
}

absl::Status CheckSameRowCount(std::span<const InputRowCount> inputs) {
  for (const InputRowCount& input : inputs) {
    if (input.row_count == inputs.front().row_count) continue;
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("the inputs have different record counts: {} has {} records, but "
                                 "{} has {}",
                                 input.description, input.row_count, inputs.front().description,
                                 inputs.front().row_count));
  }
  return absl::OkStatus();
}

ResultSink MakeCollectingSink(ResultRows& rows) {
  return [&rows](const ResultRows& next_rows) {
    rows.row_count += next_rows.row_count;
    rows.column_count = next_rows.column_count;
    rows.values.insert(rows.values.end(), next_rows.values.begin(), next_rows.values.end());
    rows.unreadable_outputs.insert(next_rows.unreadable_outputs.begin(),
                                   next_rows.unreadable_outputs.end());
    return absl::OkStatus();
  };
}

}  // namespace keylease::client
