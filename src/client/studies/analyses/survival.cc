// Kaplan-Meier curves and the log-rank test, from the counts of events and censorings.
#include <algorithm>

#include "client/studies/analyses/fields.h"
#include "client/studies/analyses/statistics.h"

namespace keylease::studies {
namespace {

using Result = absl::StatusOr<std::optional<AnalysisResult>>;

// A record is a time, an event flag and perhaps a group.
class SurvivalAnalysis : public Analysis {
 public:
  SurvivalAnalysis(size_t time_count, std::optional<CategoryColumn> groups)
      : time_count_(time_count),
        group_count_(groups ? groups->categories.size() : 1),
        groups_(std::move(groups)) {}

  size_t GetWordCount() const override { return CountWords(2 * time_count_ * group_count_); }

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> /*totals*/) const override {
    Words counts(GetWordCount());
    while (const double* record = read_record()) {
      AddCount(counts, GetIndex(groups_ ? static_cast<size_t>(record[2]) : 0,
                                static_cast<size_t>(record[0]), record[1] != 0));
    }
    return counts;
  }

 protected:
  size_t GetIndex(size_t group, size_t time, bool is_event) const {
    return 2 * (group * time_count_ + time) + (is_event ? 1 : 0);
  }

  uint64_t CountRecords(const Words& counts, size_t group) const {
    uint64_t count = 0;
    for (size_t index = 0; index < 2 * time_count_; ++index) {
      count += GetCount(counts, GetIndex(group, 0, false) + index);
    }
    return count;
  }

  const size_t time_count_;
  const size_t group_count_;
  const std::optional<CategoryColumn> groups_;
};

class KaplanMeier final : public SurvivalAnalysis {
 public:
  using SurvivalAnalysis::SurvivalAnalysis;

  Result ComputeResult(std::span<const Words> totals) const override {
    const Words& counts = totals.front();
    ResultTable table;
    for (size_t group = 0; group < group_count_; ++group) {
      uint64_t risk_count = CountRecords(counts, group);
      Real survival = risk_count == 0 ? NAN : 1;
      Real greenwood_sum = 0;
      for (size_t time = 0; time < time_count_; ++time) {
        const uint64_t event_count = GetCount(counts, GetIndex(group, time, true));
        const uint64_t censored_count = GetCount(counts, GetIndex(group, time, false));
        if (event_count > 0) {
          const auto survivor_count = static_cast<Real>(risk_count - event_count);
          survival *= survivor_count / risk_count;
          greenwood_sum += event_count / (risk_count * survivor_count);
        }
        // The 95% interval of log(-log(survival)), with Greenwood's variance.
        const Real exponent =
            survival > 0 && survival < 1
                ? std::exp(-kNormalCriticalValue * std::sqrt(greenwood_sum) / std::log(survival))
                : 1;
        if (groups_) groups_->AddCell(group, "group", table);
        table.AddInteger("time", time);
        table.AddInteger("at_risk", risk_count);
        table.AddInteger("events", event_count);
        table.AddInteger("censored", censored_count);
        table.AddReal("survival", survival);
        table.AddReal("lower", std::pow(survival, exponent));
        table.AddReal("upper", std::pow(survival, 1 / exponent));
        risk_count -= event_count + censored_count;
      }
    }
    if (groups_ && table.FindColumn(groups_->name) == nullptr) {
      table.columns.front().name = groups_->name;
    }
    return AnalysisResult{std::move(table)};
  }
};

class LogRank final : public SurvivalAnalysis {
 public:
  using SurvivalAnalysis::SurvivalAnalysis;

  Result ComputeResult(std::span<const Words> totals) const override {
    const Words& counts = totals.front();
    Vector risk_counts;
    for (size_t group = 0; group < group_count_; ++group) {
      risk_counts.push_back(CountRecords(counts, group));
    }
    const Vector record_counts = risk_counts;
    Vector observed(group_count_);
    Vector expected(group_count_);
    Matrix covariance(group_count_, Vector(group_count_));
    for (size_t time = 0; time < time_count_; ++time) {
      Real risk_count = 0;
      Real event_count = 0;
      for (size_t group = 0; group < group_count_; ++group) {
        risk_count += risk_counts[group];
        event_count += GetCount(counts, GetIndex(group, time, true));
      }
      const Real variance =
          risk_count > 1 ? event_count * (risk_count - event_count) / (risk_count - 1) : 0;
      for (size_t group = 0; event_count > 0 && group < group_count_; ++group) {
        const Real fraction = risk_counts[group] / risk_count;
        observed[group] += GetCount(counts, GetIndex(group, time, true));
        expected[group] += event_count * fraction;
        for (size_t other = 0; other < group_count_; ++other) {
          covariance[group][other] +=
              variance * fraction * ((group == other ? 1 : 0) - risk_counts[other] / risk_count);
        }
      }
      for (size_t group = 0; group < group_count_; ++group) {
        risk_counts[group] -= Real{0} + GetCount(counts, GetIndex(group, time, true)) +
                              GetCount(counts, GetIndex(group, time, false));
      }
    }
    AnalysisResult result{.details = {.has_labels = true}};
    for (size_t group = 0; group < group_count_; ++group) {
      groups_->AddCell(group, "group", result.details);
      result.details.AddInteger("count", static_cast<uint64_t>(record_counts[group]));
      result.details.AddInteger("observed", static_cast<uint64_t>(observed[group]));
      result.details.AddReal("expected", expected[group]);
    }
    KL_RETURN_IF_ERROR(AddTest(observed, expected, covariance, result.table));
    return result;
  }

 private:
  static absl::Status AddTest(const Vector& observed, const Vector& expected,
                              const Matrix& covariance, ResultTable& table) {
    std::vector<size_t> groups;
    for (size_t group = 0; group < observed.size(); ++group) {
      if (covariance[group][group] > 0) groups.push_back(group);
    }
    // The differences sum to zero, so one is redundant.
    if (!groups.empty()) groups.pop_back();
    Vector differences;
    Matrix reduced;
    for (const size_t group : groups) {
      differences.push_back(observed[group] - expected[group]);
      Vector& row = reduced.emplace_back();
      for (const size_t other : groups) row.push_back(covariance[group][other]);
    }
    const std::optional<Matrix> inverse = InvertSymmetric(std::move(reduced));
    if (groups.empty() || !inverse) {
      return MakeError(ErrorCode::kInvalidInput,
                       "the log-rank test needs an event at a time when two groups are at risk");
    }
    const Real statistic = ComputeDotProduct(differences, MultiplyMatrix(*inverse, differences));
    table.AddReal("statistic", statistic);
    table.AddInteger("degrees_of_freedom", groups.size());
    table.AddReal("p_value", ComputeChiSquarePValue(statistic, groups.size()));
    return absl::OkStatus();
  }
};

template <typename Survival>
ParsedAnalysis ParseSurvival(AnalysisFields& fields, bool has_groups) {
  constexpr uint64_t kMaxTime = 100'000;
  KL_ASSIGN_OR_RETURN(const uint64_t max_time, fields.GetCount("max_time", 1, kMaxTime));
  KL_RETURN_IF_ERROR(fields.AddIntegerColumn("time", static_cast<double>(max_time)));
  KL_RETURN_IF_ERROR(fields.AddIntegerColumn("event", 1));
  std::optional<CategoryColumn> groups;
  if (has_groups) {
    KL_ASSIGN_OR_RETURN(groups, fields.AddCategoryColumn("by"));
  }
  return std::make_unique<Survival>(max_time + 1, std::move(groups));
}

}  // namespace

ParsedAnalysis ParseKaplanMeier(AnalysisFields& fields) {
  return ParseSurvival<KaplanMeier>(fields, fields.HasField("by"));
}

ParsedAnalysis ParseLogRank(AnalysisFields& fields) {
  return ParseSurvival<LogRank>(fields, /*has_groups=*/true);
}

}  // namespace keylease::studies
