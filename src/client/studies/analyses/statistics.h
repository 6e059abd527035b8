// Distributions and symmetric linear systems.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/studies/words.h"

namespace keylease::studies {

// The normal distribution's quantile of 0.975.
inline constexpr Real kNormalCriticalValue = 1.959963984540054235524594L;

// The probability of at least `statistic`.
Real ComputeChiSquarePValue(Real statistic, Real degrees_of_freedom);
// The two-sided probability of Student's t distribution, and its quantile of 0.975.
Real ComputeStudentPValue(Real statistic, Real degrees_of_freedom);
Real ComputeStudentCriticalValue(Real degrees_of_freedom);

using Vector = std::vector<Real>;
using Matrix = std::vector<Vector>;

// Returns nothing unless `matrix` is positive definite by a margin above its rounding errors.
std::optional<Matrix> InvertSymmetric(Matrix matrix);
Real ComputeDotProduct(std::span<const Real> left, std::span<const Real> right);
Vector MultiplyMatrix(const Matrix& matrix, std::span<const Real> vector);

}  // namespace keylease::studies
