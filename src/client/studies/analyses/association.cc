// Pearson's chi-square test of a contingency table, and of each variant's allele counts.
#include <algorithm>

#include "client/studies/analyses/fields.h"
#include "client/studies/analyses/statistics.h"
#include "tenancy/study_messages.h"

namespace keylease::studies {
namespace {

using Result = absl::StatusOr<std::optional<AnalysisResult>>;

class ChiSquare final : public Analysis {
 public:
  ChiSquare(CategoryColumn rows, CategoryColumn columns, bool has_correction)
      : rows_(std::move(rows)), columns_(std::move(columns)), has_correction_(has_correction) {}

  size_t GetWordCount() const override { return CountWords(GetCellCount()); }

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> /*totals*/) const override {
    Words counts(GetWordCount());
    while (const double* record = read_record()) {
      AddCount(counts, static_cast<size_t>(record[0]) * columns_.categories.size() +
                           static_cast<size_t>(record[1]));
    }
    return counts;
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    const size_t column_count = columns_.categories.size();
    Vector row_sums(rows_.categories.size());
    Vector column_sums(column_count);
    Real total = 0;
    for (size_t cell = 0; cell < GetCellCount(); ++cell) {
      const Real count = GetCount(totals.front(), cell);
      row_sums[cell / column_count] += count;
      column_sums[cell % column_count] += count;
      total += count;
    }
    // A category without records does not count.
    const auto count_free_sums = [](const Vector& sums) {
      return std::ranges::count_if(sums, [](Real sum) { return sum > 0; }) - 1;
    };
    const int64_t degrees_of_freedom = count_free_sums(row_sums) * count_free_sums(column_sums);
    // Yates's correction.
    const Real correction = has_correction_ && degrees_of_freedom == 1 ? 0.5 : 0;
    AnalysisResult result;
    Real statistic = 0;
    for (size_t cell = 0; cell < GetCellCount(); ++cell) {
      const uint32_t observed = GetCount(totals.front(), cell);
      const Real expected =
          row_sums[cell / column_count] * column_sums[cell % column_count] / total;
      const Real difference = std::max(std::abs(observed - expected) - correction, Real{0});
      if (expected > 0 && degrees_of_freedom > 0) statistic += difference * difference / expected;
      rows_.AddCell(cell / column_count, "row", result.details);
      columns_.AddCell(cell % column_count, "column", result.details);
      result.details.AddInteger("observed", observed);
      result.details.AddReal("expected", expected);
    }
    result.table.AddReal("statistic", statistic);
    result.table.AddInteger("degrees_of_freedom", degrees_of_freedom);
    result.table.AddReal("p_value", ComputeChiSquarePValue(statistic, degrees_of_freedom));
    return result;
  }

 private:
  size_t GetCellCount() const { return rows_.categories.size() * columns_.categories.size(); }

  const CategoryColumn rows_;
  const CategoryColumn columns_;
  const bool has_correction_;
};

// A record is its outcome and then its genotypes. A variant's word has the counts of the alternate
// and the reference allele among cases, and then among controls.
class AlleleTest final : public Analysis {
 public:
  // `names` may be empty.
  AlleleTest(size_t variant_count, std::vector<std::string> names)
      : variant_count_(variant_count), names_(std::move(names)) {}

  size_t GetWordCount() const override { return variant_count_; }

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> /*totals*/) const override {
    Words counts(variant_count_);
    while (const double* record = read_record()) {
      const size_t offset = record[0] != 0 ? 0 : 2;
      for (size_t variant = 0; variant < variant_count_; ++variant) {
        if (record[variant + 1] < 0) continue;
        const auto genotype = static_cast<uint32_t>(record[variant + 1]);
        AddCount(counts, kCountsPerWord * variant + offset, genotype);
        AddCount(counts, kCountsPerWord * variant + offset + 1, 2 - genotype);
      }
    }
    return counts;
  }

  absl::StatusOr<Words> EncodeValues(std::span<const double> values,
                                     uint32_t max_count) const override {
    if (values.size() != kCountsPerWord * variant_count_) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("there are {} values, expected {} for each of {} variants",
                                   values.size(), kCountsPerWord, variant_count_));
    }
    Words counts(variant_count_);
    for (size_t index = 0; index < values.size(); ++index) {
      const double value = values[index];
      if (!(value >= 0 && value <= max_count && value == std::floor(value))) {
        return MakeError(
            ErrorCode::kInputOutOfRange,
            fmt::format("a count of variant {} is {}, expected an integer from 0 to {}",
                        index / kCountsPerWord, value, max_count));
      }
      AddCount(counts, index, static_cast<uint32_t>(value));
    }
    return counts;
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    ResultTable table{.has_labels = !names_.empty()};
    for (size_t variant = 0; variant < variant_count_; ++variant) {
      const auto get_count = [&](size_t offset) -> Real {
        return GetCount(totals.front(), kCountsPerWord * variant + offset);
      };
      const Real case_count = get_count(0) + get_count(1);
      const Real control_count = get_count(2) + get_count(3);
      const Real determinant = get_count(0) * get_count(3) - get_count(1) * get_count(2);
      const Real statistic = (case_count + control_count) * determinant * determinant /
                             (case_count * control_count * (get_count(0) + get_count(2)) *
                              (get_count(1) + get_count(3)));
      if (table.has_labels) table.AddText("variant", names_[variant]);
      table.AddReal("case_frequency", get_count(0) / case_count);
      table.AddReal("control_frequency", get_count(2) / control_count);
      table.AddReal("odds_ratio", get_count(0) * get_count(3) / (get_count(1) * get_count(2)));
      table.AddReal("statistic", statistic);
      table.AddReal("p_value", ComputeChiSquarePValue(statistic, 1));
    }
    return AnalysisResult{std::move(table)};
  }

 private:
  const size_t variant_count_;
  const std::vector<std::string> names_;
};

}  // namespace

ParsedAnalysis ParseChiSquare(AnalysisFields& fields) {
  KL_ASSIGN_OR_RETURN(CategoryColumn rows, fields.AddCategoryColumn("rows"));
  KL_ASSIGN_OR_RETURN(CategoryColumn columns, fields.AddCategoryColumn("columns"));
  KL_ASSIGN_OR_RETURN(const bool has_correction, fields.GetBoolean("correction", true));
  return std::make_unique<ChiSquare>(std::move(rows), std::move(columns), has_correction);
}

ParsedAnalysis ParseAlleleTest(AnalysisFields& fields) {
  constexpr size_t kMaxNameCount = 20'000;
  if (fields.HasField("variant_count")) {
    KL_ASSIGN_OR_RETURN(const uint64_t count, fields.GetCount("variant_count", 1, kMaxWordCount));
    return std::make_unique<AlleleTest>(count, std::vector<std::string>());
  }
  KL_RETURN_IF_ERROR(fields.AddIntegerColumn("outcome", 1));
  KL_ASSIGN_OR_RETURN(const auto names, fields.GetTexts("variants", kMaxNameCount));
  for (const std::string& name : names) {
    fields.AddColumn({.name = name, .maximum = 2, .is_integer = true}, /*allows_missing=*/true);
  }
  return std::make_unique<AlleleTest>(names.size(), names);
}

}  // namespace keylease::studies
