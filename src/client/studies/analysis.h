// What a study computes: the sums that each member contributes, and the result of their totals.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "client/studies/words.h"
#include "keylease/v1/plan.pb.h"

namespace keylease::studies {

struct ResultColumn {
  enum class Type { kReal, kInteger, kText };

  std::string name;
  Type type = Type::kReal;
  // Only the one for `type` is filled.
  std::vector<double> numbers;
  std::vector<std::string> texts;
};

struct ResultTable {
  size_t GetRowCount() const;
  // Appends a cell to the column `name`, which is created at its first use.
  void AddReal(std::string_view name, Real number);
  void AddInteger(std::string_view name, uint64_t number);
  void AddText(std::string_view name, std::string text);
  // Returns null if there is no such column.
  const ResultColumn* FindColumn(std::string_view name) const;

  std::vector<ResultColumn> columns;
  // Whether the first column labels the rows.
  bool has_labels = false;
};

struct AnalysisResult {
  ResultTable table;
  // The counts behind a test, or the statistics of a fit. May be empty.
  ResultTable details;
  // Why cells of `table` are NaN although their records have a value.
  std::vector<std::string> warnings;
};

// Returns the elements of the next record, or null after the last.
using RecordReader = std::function<const double*()>;

// Immutable.
class Analysis {
 public:
  // The fields are in docs/studies.md. Fails with INVALID_ARGUMENT.
  static absl::StatusOr<std::shared_ptr<const Analysis>> Parse(std::string_view json);

  virtual ~Analysis() = default;

  // Has only one input, by which records are read as a job's are. Null if it takes no records.
  const std::shared_ptr<const v1::Plan>& GetRecordPlan() const { return record_plan_; }

  virtual size_t GetWordCount() const = 0;
  virtual uint32_t GetMaxRounds() const { return 1; }

  // `totals` are those of the earlier rounds.
  virtual absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                           std::span<const Words> totals) const = 0;
  // For sums that a member has computed itself. No count may exceed `max_count`.
  virtual absl::StatusOr<Words> EncodeValues(std::span<const double> values,
                                             uint32_t max_count) const;
  // Returns nothing if the analysis needs another round. `totals` is not empty.
  virtual absl::StatusOr<std::optional<AnalysisResult>> ComputeResult(
      std::span<const Words> totals) const = 0;

 private:
  std::shared_ptr<const v1::Plan> record_plan_;
};

}  // namespace keylease::studies
