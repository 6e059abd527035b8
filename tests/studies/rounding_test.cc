// No result depends on the unit of a column, or silently on the resolution of the words.
#include "client/studies/analysis.h"
#include "tests/studies/test_consortium.h"

namespace keylease::studies {
namespace {

using enum ErrorCode;

// The first column has the values 0, 1, 2 and so on, and the second `values` in [0, `maximum`].
absl::StatusOr<ResultTable> Summarize(const std::vector<double>& values, double maximum) {
  const auto analysis = Analysis::Parse(fmt::format(R"({{"type": "summary", "columns": [
          {{"name": "index", "min": 0, "max": 1000}}, {{"name": "x", "min": 0, "max": {}}}]}})",
                                                    maximum))
                            .value();
  std::array<double, 2> record = {};
  size_t index = 0;
  const auto read_record = [&]() -> const double* {
    if (index == values.size()) return nullptr;
    record = {static_cast<double>(index), values[index]};
    ++index;
    return record.data();
  };
  KL_ASSIGN_OR_RETURN(const Words totals, analysis->SumRecords(read_record, {}));
  KL_ASSIGN_OR_RETURN(const auto result, analysis->ComputeResult({&totals, 1}));
  return result.value_or(AnalysisResult()).table;
}

TEST(RoundingTest, AConstantColumnHasAResultInEveryUnit) {
  for (const double unit : {1e-20, 1e-3, 1.0, 1e3, 1e12}) {
    SCOPED_TRACE(unit);
    const absl::StatusOr<ResultTable> table = Summarize(std::vector(300, 250 * unit), 1000 * unit);
    ASSERT_EQ(table.status(), absl::OkStatus());
    EXPECT_DOUBLE_EQ(table->FindColumn("mean")->numbers[1], 250 * unit);
    EXPECT_EQ(table->FindColumn("variance")->numbers[1], 0);
  }
}

TEST(RoundingTest, AnUnresolvedColumnHasNoWrongValueAndLeavesTheOthers) {
  for (const double value : {1e-13, 1e-26, 1e-200}) {
    SCOPED_TRACE(value);
    const absl::StatusOr<ResultTable> table = Summarize({value, 2 * value, 3 * value}, 1);
    ASSERT_EQ(table.status(), absl::OkStatus());
    EXPECT_NEAR(table->FindColumn("variance")->numbers[0], 1, 1e-12);
    EXPECT_TRUE(std::isnan(table->FindColumn("variance")->numbers[1]));
    const double mean = table->FindColumn("mean")->numbers[1];
    EXPECT_TRUE(std::isnan(mean) || std::abs(mean / value - 2) < 1e-6) << mean;
  }
}

TEST(RoundingTest, TotalsRefuseAValueThatTheWordsCannotResolve) {
  const auto analysis = Analysis::Parse(R"({"type": "totals", "length": 2})").value();
  for (const double value : {3e-22, -3e-22, 1e-300}) {
    EXPECT_THAT(analysis->EncodeValues(std::vector{1.0, value}, 0).status(),
                HasError(kInputOutOfRange, "value 1"));
  }
  for (const double value : {0.0, 1e-17, 0x1p-80}) {
    EXPECT_EQ(analysis->EncodeValues(std::vector{1.0, value}, 0).status(), absl::OkStatus());
  }
}

}  // namespace
}  // namespace keylease::studies
