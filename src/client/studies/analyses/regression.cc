// Linear and logistic regression with an intercept. Both work on features that are normalized into
// [-1, 1], and convert the coefficients at the end.
#include <algorithm>

#include "client/studies/analyses/fields.h"
#include "client/studies/analyses/statistics.h"
#include "tenancy/study_messages.h"

namespace keylease::studies {
namespace {

using Result = absl::StatusOr<std::optional<AnalysisResult>>;

constexpr size_t kMaxFeatureCount = 250;

// X'WX and X'r over the records, where a row of X is 1 followed by the features, and one more sum.
struct NormalEquations {
  explicit NormalEquations(size_t size) : matrix(size, Vector(size)), right_side(size) {}

  static size_t CountWords(size_t size) { return size * (size + 3) / 2 + 1; }

  static NormalEquations Decode(size_t size, const Words& words) {
    NormalEquations equations(size);
    auto word = words.begin();
    for (size_t row = 0; row < size; ++row) {
      equations.right_side[row] = DecodeReal(*word++);
      for (size_t column = 0; column <= row; ++column) {
        equations.matrix[row][column] = equations.matrix[column][row] = DecodeReal(*word++);
      }
    }
    equations.extra_sum = DecodeReal(*word);
    return equations;
  }

  // Adds to `words`, and resets the sums.
  void MoveToWords(Words& words) {
    auto word = words.begin();
    for (size_t row = 0; row < matrix.size(); ++row) {
      *word++ += EncodeReal(std::exchange(right_side[row], 0));
      for (size_t column = 0; column <= row; ++column) {
        *word++ += EncodeReal(std::exchange(matrix[row][column], 0));
      }
    }
    *word += EncodeReal(std::exchange(extra_sum, 0));
  }

  // Returns the sum of `combination`'s magnitudes, weighted by the features' rounding errors. Its
  // square bounds the error of that combination's quadratic form in `matrix`.
  Real ComputeErrorFactor(const Vector& combination, Real count) const {
    Real factor = 0;
    for (size_t index = 0; index < matrix.size(); ++index) {
      factor += std::abs(combination[index]) * ComputeErrorFactor(matrix[index][index], count);
    }
    return factor;
  }

  // For a column with the sum of squares `squares`. A total of two columns' products has at most
  // the product of their factors as its error.
  static Real ComputeErrorFactor(Real squares, Real count) {
    return std::sqrt(std::ldexp(count, -kFractionBits) + std::ldexp(squares, -60));
  }

  // Only its lower triangle before Decode.
  Matrix matrix;
  Vector right_side;
  Real extra_sum = 0;
};

// A record is its features and then its outcome.
class Regression : public Analysis {
 public:
  explicit Regression(std::vector<NumberColumn> features)
      : size_(features.size() + 1), features_(std::move(features)) {}

  size_t GetWordCount() const override { return NormalEquations::CountWords(size_); }

 protected:
  // Each is at most 1 in magnitude.
  struct RecordTerms {
    Real weight;
    Real residual;
    Real extra;
  };

  template <typename Function>
  Words SumEquations(const RecordReader& read_record, const Function& get_terms) const {
    // Sums of words are exact, so the rounding error does not grow with the record count.
    constexpr size_t kBlockRecordCount = 256;
    Words words(GetWordCount());
    NormalEquations sums(size_);
    Vector row(size_, 1);
    for (size_t record_count = 1; const double* record = read_record(); ++record_count) {
      for (size_t index = 1; index < size_; ++index) {
        row[index] = features_[index - 1].Normalize(record[index - 1]);
      }
      const RecordTerms terms = get_terms(row, record[size_ - 1]);
      for (size_t index = 0; index < size_; ++index) {
        sums.right_side[index] += terms.residual * row[index];
        const Real factor = terms.weight * row[index];
        Vector& target = sums.matrix[index];
        for (size_t column = 0; column <= index; ++column) target[column] += factor * row[column];
      }
      sums.extra_sum += terms.extra;
      if (record_count % kBlockRecordCount == 0) sums.MoveToWords(words);
    }
    sums.MoveToWords(words);
    return words;
  }

  // The raw coefficient of term `index` is this combination of the normalized ones.
  Vector MakeCombination(size_t index) const {
    Vector combination(size_);
    combination[index] = index == 0 ? 1 : 1 / features_[index - 1].GetScale();
    for (size_t other = 1; index == 0 && other < size_; ++other) {
      combination[other] = features_[other - 1].Normalize(0);
    }
    return combination;
  }

  // `coefficients` and `covariance` are for the normalized features. Without `degrees_of_freedom`,
  // the tests use the normal distribution.
  ResultTable MakeTable(const Vector& coefficients, const Matrix& covariance,
                        std::optional<Real> degrees_of_freedom) const {
    const Real critical_value = degrees_of_freedom
                                    ? ComputeStudentCriticalValue(*degrees_of_freedom)
                                    : kNormalCriticalValue;
    ResultTable table{.has_labels = true};
    for (size_t index = 0; index < size_; ++index) {
      const Vector combination = MakeCombination(index);
      const Real coefficient = ComputeDotProduct(combination, coefficients);
      const Real error =
          std::sqrt(ComputeDotProduct(combination, MultiplyMatrix(covariance, combination)));
      const Real statistic = coefficient / error;
      table.AddText("term", index == 0 ? "const" : features_[index - 1].name);
      table.AddReal("coefficient", coefficient);
      table.AddReal("standard_error", error);
      table.AddReal("statistic", statistic);
      table.AddReal("p_value", degrees_of_freedom
                                   ? ComputeStudentPValue(statistic, *degrees_of_freedom)
                                   : ComputeChiSquarePValue(statistic * statistic, 1));
      table.AddReal("lower", coefficient - critical_value * error);
      table.AddReal("upper", coefficient + critical_value * error);
    }
    return table;
  }

  // `sums` must have equal weights for all records.
  absl::Status CheckResolutions(const NormalEquations& sums, Real count) const {
    const Matrix& matrix = sums.matrix;
    for (size_t index = 1; index < size_; ++index) {
      const Real weight = matrix[0][0] / count;
      const Real squares = matrix[index][index] / weight;
      const Real sum = matrix[0][index] / weight;
      KL_RETURN_IF_ERROR(features_[index - 1].ComputeCenteredSquares(count, sum, squares).status());
    }
    return absl::OkStatus();
  }

  // Correlated features amplify the rounding errors in `inverse`, the inverse of `sums.matrix`.
  absl::Status CheckInverse(const NormalEquations& sums, Real count, const Matrix& inverse) const {
    for (size_t index = 0; index < size_; ++index) {
      const Vector combination = MakeCombination(index);
      const Vector product = MultiplyMatrix(inverse, combination);
      const Real factor = sums.ComputeErrorFactor(product, count);
      if (!(factor * factor <= kMaxVarianceError * ComputeDotProduct(combination, product))) {
        return MakeResolutionError("the features are too strongly correlated");
      }
    }
    return absl::OkStatus();
  }

  static absl::Status MakeResolutionError(std::string_view cause) {
    return MakeError(ErrorCode::kInvalidInput,
                     fmt::format("{} to resolve the standard errors; create a study with narrower "
                                 "ranges or other features",
                                 cause));
  }

  static absl::Status MakeCollinearityError() {
    return MakeError(ErrorCode::kInvalidInput,
                     "the fit has no unique solution: a feature is constant or a combination of "
                     "others, or there are too few records");
  }

  const size_t size_;
  const std::vector<NumberColumn> features_;
};

class LinearFit final : public Regression {
 public:
  LinearFit(std::vector<NumberColumn> features, NumberColumn outcome)
      : Regression(std::move(features)), outcome_(std::move(outcome)) {}

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> /*totals*/) const override {
    return SumEquations(read_record, [&](const Vector& /*row*/, double outcome) {
      const Real value = outcome_.Normalize(outcome);
      return RecordTerms{.weight = 1, .residual = value, .extra = value * value};
    });
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    const NormalEquations sums = NormalEquations::Decode(size_, totals.front());
    const Real count = sums.matrix[0][0];
    const Real degrees_of_freedom = count - size_;
    KL_RETURN_IF_ERROR(CheckResolutions(sums, count));
    std::optional<Matrix> covariance = InvertSymmetric(sums.matrix);
    if (!covariance || degrees_of_freedom < 1) return MakeCollinearityError();
    KL_RETURN_IF_ERROR(CheckInverse(sums, count, *covariance));
    Vector coefficients = MultiplyMatrix(*covariance, sums.right_side);
    KL_ASSIGN_OR_RETURN(const Real total_squares,
                        outcome_.ComputeCenteredSquares(count, sums.right_side[0], sums.extra_sum));
    KL_ASSIGN_OR_RETURN(const Real residual_squares,
                        ComputeResidualSquares(sums, coefficients, total_squares));
    const Real scale = outcome_.GetScale();
    const Real variance = scale * scale * residual_squares / degrees_of_freedom;
    // An exact fit has no standard errors.
    for (size_t index = 0; index < size_; ++index) {
      coefficients[index] *= scale;
      for (Real& value : (*covariance)[index]) value *= variance > 0 ? variance : NAN;
    }
    coefficients[0] += outcome_.GetOrigin();
    AnalysisResult result{MakeTable(coefficients, *covariance, degrees_of_freedom)};
    result.details.AddInteger("count", static_cast<uint64_t>(count));
    result.details.AddReal("r_squared", 1 - residual_squares / total_squares);
    result.details.AddReal("residual_variance", variance);
    return result;
  }

 private:
  // Returns zero for an exact fit.
  static absl::StatusOr<Real> ComputeResidualSquares(const NormalEquations& sums,
                                                     const Vector& coefficients,
                                                     Real total_squares) {
    if (total_squares == 0) return 0;
    const Real count = sums.matrix[0][0];
    // An error in `coefficients` changes this form only to second order.
    const Real squares = sums.extra_sum - 2 * ComputeDotProduct(coefficients, sums.right_side) +
                         ComputeDotProduct(coefficients, MultiplyMatrix(sums.matrix, coefficients));
    const Real factor = sums.ComputeErrorFactor(coefficients, count) +
                        NormalEquations::ComputeErrorFactor(sums.extra_sum, count);
    const Real error = factor * factor;
    if (error <= kMaxVarianceError * squares) return squares;
    if (squares <= error && error <= kNegligibleVarianceFraction * total_squares) return 0;
    return MakeResolutionError("the residuals are too small");
  }

  const NumberColumn outcome_;
};

// Each round is one step of Newton's method from zero. Every member derives the coefficients from
// the totals itself, because chosen ones could isolate a record.
class LogisticFit final : public Regression {
 public:
  LogisticFit(std::vector<NumberColumn> features, uint32_t max_rounds)
      : Regression(std::move(features)), max_rounds_(max_rounds) {}

  uint32_t GetMaxRounds() const override { return max_rounds_; }

  absl::StatusOr<Words> SumRecords(const RecordReader& read_record,
                                   std::span<const Words> totals) const override {
    KL_ASSIGN_OR_RETURN(const Estimate estimate, RunNewtonSteps(totals));
    return SumEquations(read_record, [&](const Vector& row, double outcome) {
      const Real probability = 1 / (1 + std::exp(-ComputeDotProduct(estimate.coefficients, row)));
      return RecordTerms{
          .weight = probability * (1 - probability), .residual = outcome - probability, .extra = 1};
    });
  }

  Result ComputeResult(std::span<const Words> totals) const override {
    // The last step is then below 1e-10 standard errors.
    constexpr Real kMaxDecrement = 1e-20L;
    KL_ASSIGN_OR_RETURN(const Estimate estimate, RunNewtonSteps(totals));
    if (estimate.decrement > kMaxDecrement) {
      if (totals.size() < max_rounds_) return std::nullopt;
      return MakeDivergenceError(totals.size());
    }
    const NormalEquations sums = NormalEquations::Decode(size_, totals.back());
    KL_RETURN_IF_ERROR(CheckInverse(sums, sums.extra_sum, estimate.covariance));
    AnalysisResult result{MakeTable(estimate.coefficients, estimate.covariance, std::nullopt)};
    result.details.AddInteger("count", static_cast<uint64_t>(sums.extra_sum));
    result.details.AddInteger("rounds", totals.size());
    return result;
  }

 private:
  struct Estimate {
    Vector coefficients;
    Matrix covariance;
    // The squared length of the last step, in standard errors.
    Real decrement = 0;
  };

  static absl::Status MakeDivergenceError(size_t round_count) {
    return MakeError(
        ErrorCode::kInvalidInput,
        fmt::format("the fit has not converged in {} rounds; the features may separate "
                    "the outcomes perfectly",
                    round_count));
  }

  absl::StatusOr<Estimate> RunNewtonSteps(std::span<const Words> totals) const {
    Estimate estimate{.coefficients = Vector(size_)};
    for (size_t round = 0; round < totals.size(); ++round) {
      const NormalEquations sums = NormalEquations::Decode(size_, totals[round]);
      if (round == 0) KL_RETURN_IF_ERROR(CheckResolutions(sums, sums.extra_sum));
      std::optional<Matrix> inverse = InvertSymmetric(sums.matrix);
      if (!inverse) return round == 0 ? MakeCollinearityError() : MakeDivergenceError(round + 1);
      // Such a fit would otherwise fail only after all its rounds.
      if (round == 0) KL_RETURN_IF_ERROR(CheckInverse(sums, sums.extra_sum, *inverse));
      const Vector step = MultiplyMatrix(*inverse, sums.right_side);
      for (size_t index = 0; index < size_; ++index) estimate.coefficients[index] += step[index];
      estimate.covariance = *std::move(inverse);
      estimate.decrement = ComputeDotProduct(step, sums.right_side);
    }
    return estimate;
  }

  const uint32_t max_rounds_;
};

}  // namespace

ParsedAnalysis ParseLinearFit(AnalysisFields& fields) {
  KL_ASSIGN_OR_RETURN(auto features, fields.AddRangeColumns("features", kMaxFeatureCount,
                                                            /*allows_missing=*/false));
  KL_ASSIGN_OR_RETURN(const compiler::Json* value, fields.GetField("outcome"));
  absl::StatusOr<NumberColumn> outcome = fields.AddRangeColumn(*value, /*allows_missing=*/false);
  KL_RETURN_IF_ERROR(AddContext(outcome.status(), "\"outcome\""));
  return std::make_unique<LinearFit>(std::move(features), *std::move(outcome));
}

ParsedAnalysis ParseLogisticFit(AnalysisFields& fields) {
  // Under perfect separation the decrement falls by a factor e per round, and must stay above its
  // limit.
  constexpr uint64_t kMaxRounds = 35;
  static_assert(kMaxRounds <= kMaxRoundCount);
  KL_ASSIGN_OR_RETURN(auto features, fields.AddRangeColumns("features", kMaxFeatureCount,
                                                            /*allows_missing=*/false));
  KL_RETURN_IF_ERROR(fields.AddIntegerColumn("outcome", 1));
  uint64_t max_rounds = 25;
  if (fields.HasField("max_rounds")) {
    KL_ASSIGN_OR_RETURN(max_rounds, fields.GetCount("max_rounds", 2, kMaxRounds));
  }
  return std::make_unique<LogisticFit>(std::move(features), max_rounds);
}

}  // namespace keylease::studies
