#include "compiler/analysis/approximation.h"

#include <gtest/gtest.h>

namespace keylease::compiler {
namespace {

double EvaluateExactly(Operation function, double argument) {
  if (function == Operation::kSigmoid) return (1 + std::tanh(argument / 2)) / 2;
  return function == Operation::kTanh ? std::tanh(argument) : std::exp(argument);
}

double MeasureError(Operation function, const Interval& domain, const ChebyshevSeries& series) {
  double error = 0;
  for (int index = -5000; index <= 5000; ++index) {
    const double point = index / 5000.0;
    const double exact = EvaluateExactly(function, domain.GetCenter() + point * domain.GetRadius());
    error = std::max(error, std::abs(EvaluateSeries(series, point) - exact));
  }
  return error;
}

TEST(ApproximateFunction, StatesAnErrorThatHoldsAndIsTight) {
  for (const Operation function : {Operation::kSigmoid, Operation::kTanh, Operation::kExp}) {
    for (const Interval domain : {Interval{-8, 8}, {-40, 3}, {2, 2.5}, {-1e-3, 1e-3}, {-9, -1}}) {
      for (const double tolerance : {1e-2, 1e-4, 1e-7}) {
        const Approximation result = ApproximateFunction(function, domain, tolerance).value();
        const double error = MeasureError(function, domain, result.series);
        EXPECT_LE(error, result.error);
        EXPECT_LE(result.error, std::min(tolerance, 1.1 * error + tolerance / 4));
      }
    }
  }
}

TEST(ApproximateFunction, FitsTheBenchmarkSigmoidIntoFiveRescales) {
  const Approximation result = ApproximateFunction(Operation::kSigmoid, {-16, 16}, 9e-4).value();
  EXPECT_EQ(result.series.size(), 32);
  EXPECT_LE(MeasureError(Operation::kSigmoid, {-16, 16}, result.series), result.error);
}

TEST(ApproximateFunction, RefusesWhatNoSupportedDegreeReaches) {
  EXPECT_FALSE(ApproximateFunction(Operation::kSigmoid, {-1e4, 1e4}, 1e-3));
  EXPECT_FALSE(ApproximateFunction(Operation::kExp, {0, 1000}, 1e-3));
  EXPECT_FALSE(ApproximateFunction(Operation::kTanh, {-1, 1}, 1e-18));
}

TEST(SeriesRange, ContainsExtremaBetweenSamples) {
  // u - u^3 has its maximum 2 / sqrt(27) at 1 / sqrt(3).
  const Interval range =
      SeriesRange(ConvertMonomials(std::vector{0.0, 1.0, 0.0, -1.0}, 0, 1)).GetRange({0.1, 0.9});
  EXPECT_GE(range.maximum, 2 / std::sqrt(27.0));
  EXPECT_NEAR(range.maximum, 2 / std::sqrt(27.0), 1e-5);
  EXPECT_NEAR(range.minimum, 0.099, 1e-5);
}

}  // namespace
}  // namespace keylease::compiler
