// The fields that describe an analysis and its columns.
#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "client/studies/analysis.h"
#include "compiler/frontend/json_fields.h"

namespace keylease::studies {

// The relative error that rounding may cause in a variance, a mean or a contributed value.
inline constexpr Real kMaxVarianceError = 1e-6L;
// A residual variance within its rounding error counts as zero, if that error is below this
// fraction of the outcome's variance.
inline constexpr Real kNegligibleVarianceFraction = 1e-12L;

struct NumberColumn {
  // Maps the range into [-1, 1], so that a total of products cannot overflow.
  Real Normalize(double value) const { return (value - GetOrigin()) / GetScale(); }
  // The range's middle would cost precision, because a generous range has its data near zero.
  Real GetOrigin() const { return std::clamp(0.0, minimum, maximum); }
  Real GetScale() const { return std::max(maximum - GetOrigin(), GetOrigin() - minimum); }
  // From the sum of `count` normalized values and that of their squares, returns the sum of squares
  // around their mean. Fails with INVALID_INPUT if rounding errors dominate it.
  absl::StatusOr<Real> ComputeCenteredSquares(Real count, Real sum, Real squares) const;

  std::string name;
  double minimum = 0;
  double maximum = 1;
  bool is_integer = false;
};

struct CategoryColumn {
  // Appends the category to the column `column_name` of `table`, as a number or a text.
  void AddCell(size_t index, std::string_view column_name, ResultTable& table) const;

  std::string name;
  // Numbers or texts.
  std::vector<compiler::Json> categories;
};

// Reads an analysis. Each column that it adds is the next element of a record.
class AnalysisFields : public compiler::FieldReader {
 public:
  explicit AnalysisFields(compiler::FieldReader fields) : FieldReader(std::move(fields)) {}

  // With `allows_missing`, a missing value gives an element below the column's minimum.
  void AddColumn(const NumberColumn& column, bool allows_missing = false);
  // `field` has the name of a column of integers from 0 to `maximum`.
  absl::Status AddIntegerColumn(const std::string& field, double maximum);
  // `value` has "name", "min" and "max".
  absl::StatusOr<NumberColumn> AddRangeColumn(const compiler::Json& value, bool allows_missing);
  absl::StatusOr<std::vector<NumberColumn>> AddRangeColumns(const std::string& field,
                                                            size_t max_count, bool allows_missing);
  // `field` has "name" and "categories". The element is the category's index.
  absl::StatusOr<CategoryColumn> AddCategoryColumn(const std::string& field);

  // Returns null if no column was added.
  absl::StatusOr<std::shared_ptr<const v1::Plan>> MakeRecordPlan() const;

 private:
  void AddElement(const std::string& name, double minimum, double maximum, bool is_integer,
                  compiler::Json preprocessing);

  // That of a circuit.
  compiler::Json input_ = compiler::Json::object();
};

using ParsedAnalysis = absl::StatusOr<std::unique_ptr<Analysis>>;

// In descriptive.cc.
ParsedAnalysis ParseSummary(AnalysisFields& fields);
ParsedAnalysis ParseHistogram(AnalysisFields& fields);
ParsedAnalysis ParseTotals(AnalysisFields& fields);
// In survival.cc.
ParsedAnalysis ParseKaplanMeier(AnalysisFields& fields);
ParsedAnalysis ParseLogRank(AnalysisFields& fields);
// In regression.cc.
ParsedAnalysis ParseLinearFit(AnalysisFields& fields);
ParsedAnalysis ParseLogisticFit(AnalysisFields& fields);
// In association.cc.
ParsedAnalysis ParseChiSquare(AnalysisFields& fields);
ParsedAnalysis ParseAlleleTest(AnalysisFields& fields);

}  // namespace keylease::studies
