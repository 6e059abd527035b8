// Summaries, histograms and plain totals.
#include <algorithm>

#include "client/studies/analyses/fields.h"
#include "tenancy/study_messages.h"

namespace keylease::studies {
namespace {

using Result = absl::StatusOr<std::optional<AnalysisResult>>;

// For each column: the count of its values, their sum and the sum of their squares.
class Summary final : public Analysis {
 public:
  explicit Summary(std::vector<NumberColumn> columns) : columns_(std::move(columns)) {}

  size_t GetWordCount() const override { return 3 * columns_.size(); }

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> /*totals*/) const override {
    Words sums(GetWordCount());
    while (const double* record = read_record()) {
      for (size_t index = 0; index < columns_.size(); ++index) {
        if (record[index] < columns_[index].minimum) continue;
        const Real value = columns_[index].Normalize(record[index]);
        ++sums[3 * index];
        sums[3 * index + 1] += EncodeReal(value);
        sums[3 * index + 2] += EncodeReal(value * value);
      }
    }
    return sums;
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    AnalysisResult result{{.has_labels = true}};
    absl::Status first_error;
    const Word* sums = totals.front().data();
    for (const NumberColumn& column : columns_) {
      const auto count = static_cast<uint64_t>(sums[0]);
      const Real scale = column.GetScale();
      Real mean = column.GetOrigin() + scale * (DecodeReal(sums[1]) / count);
      absl::StatusOr<Real> squares = 0;
      if (count > 0) {
        squares = column.ComputeCenteredSquares(count, DecodeReal(sums[1]), DecodeReal(sums[2]));
      }
      if (!squares.ok()) {
        first_error.Update(squares.status());
        result.warnings.emplace_back(squares.status().message());
        if (std::ldexp(scale, -kFractionBits) > kMaxVarianceError * std::abs(mean)) mean = NAN;
      }
      result.table.AddText("column", column.name);
      result.table.AddInteger("count", count);
      result.table.AddReal("mean", mean);
      result.table.AddReal("variance",
                           count < 2 ? NAN : scale * scale * squares.value_or(NAN) / (count - 1));
      sums += 3;
    }
    if (result.warnings.size() == columns_.size()) return first_error;
    return result;
  }

 private:
  const std::vector<NumberColumn> columns_;
};

class Histogram final : public Analysis {
 public:
  explicit Histogram(std::vector<double> edges) : edges_(std::move(edges)) {}

  size_t GetWordCount() const override { return CountWords(edges_.size() - 1); }

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> /*totals*/) const override {
    Words counts(GetWordCount());
    while (const double* record = read_record()) {
      if (*record < edges_.front()) continue;
      // The last bin includes its upper edge.
      AddCount(counts,
               std::upper_bound(edges_.begin(), edges_.end() - 1, *record) - edges_.begin() - 1);
    }
    return counts;
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    ResultTable table;
    for (size_t index = 0; index + 1 < edges_.size(); ++index) {
      table.AddReal("lower", edges_[index]);
      table.AddReal("upper", edges_[index + 1]);
      table.AddInteger("count", GetCount(totals.front(), index));
    }
    return AnalysisResult{std::move(table)};
  }

 private:
  const std::vector<double> edges_;
};

class Totals final : public Analysis {
 public:
  explicit Totals(size_t length) : length_(length) {}

  size_t GetWordCount() const override { return length_; }

  absl::StatusOr<Words> SumRecords(const RecordReader& /*read_record*/,
                                   std::span<const Words> /*totals*/) const override {
    return MakeError(ErrorCode::kInvalidArgument, "this analysis takes values, and no records");
  }

  absl::StatusOr<Words> EncodeValues(std::span<const double> values,
                                     uint32_t /*max_count*/) const override {
    constexpr double kMaxMagnitude = 1e11;
    static_assert(kMaxMagnitude * kMaxMemberCount < 0x1p47);
    if (values.size() != length_) {
      return MakeError(ErrorCode::kInvalidInput,
                       fmt::format("there are {} values, expected {}", values.size(), length_));
    }
    Words words;
    for (const double value : values) {
      if (!(std::abs(value) <= kMaxMagnitude)) {
        return MakeError(ErrorCode::kInputOutOfRange,
                         fmt::format("value {} is {}, but its magnitude must be at most {}",
                                     words.size(), value, kMaxMagnitude));
      }
      const Word word = EncodeReal(value);
      if (std::abs(DecodeReal(word) - value) > kMaxVarianceError * std::abs(value)) {
        return MakeError(ErrorCode::kInputOutOfRange,
                         fmt::format("value {} is {}, which a total's resolution of 2^-{} would "
                                     "change; scale all members' values, or round it to 0",
                                     words.size(), value, kFractionBits));
      }
      words.push_back(word);
    }
    return words;
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    ResultTable table;
    for (const Word word : totals.front()) table.AddReal("total", DecodeReal(word));
    return AnalysisResult{std::move(table)};
  }

 private:
  const size_t length_;
};

}  // namespace

ParsedAnalysis ParseSummary(AnalysisFields& fields) {
  constexpr size_t kMaxColumnCount = 10'000;
  KL_ASSIGN_OR_RETURN(auto columns,
                      fields.AddRangeColumns("columns", kMaxColumnCount, /*allows_missing=*/true));
  return std::make_unique<Summary>(std::move(columns));
}

ParsedAnalysis ParseHistogram(AnalysisFields& fields) {
  constexpr size_t kMaxEdgeCount = 10'001;
  KL_ASSIGN_OR_RETURN(std::string name, fields.GetText("column"));
  KL_ASSIGN_OR_RETURN(std::vector<double> edges, fields.GetNumbers("edges", kMaxEdgeCount));
  if (edges.size() < 2 || std::ranges::adjacent_find(edges, std::greater_equal()) != edges.end()) {
    return compiler::MakeCircuitError("\"edges\" must be two or more increasing numbers");
  }
  fields.AddColumn({std::move(name), edges.front(), edges.back()}, /*allows_missing=*/true);
  return std::make_unique<Histogram>(std::move(edges));
}

ParsedAnalysis ParseTotals(AnalysisFields& fields) {
  KL_ASSIGN_OR_RETURN(const uint64_t length, fields.GetCount("length", 1, kMaxWordCount));
  return std::make_unique<Totals>(length);
}

}  // namespace keylease::studies
