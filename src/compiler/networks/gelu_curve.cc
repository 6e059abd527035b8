#include "compiler/networks/gelu_curve.h"

#include <numbers>

namespace keylease::compiler {

long double EvaluateCurve(GeluCurve curve, long double argument) {
  if (curve == GeluCurve::kNormal) {
    return std::erfc(-argument / std::numbers::sqrt2_v<long double>) / 2;
  }
  if (curve == GeluCurve::kCubic) {
    argument *= kCubicSlope * (1 + kCubicCoefficient * argument * argument);
  }
  return (1 + std::tanh(argument / 2)) / 2;
}

double GetMaxReluDistance(GeluCurve curve) { return curve == GeluCurve::kLogistic ? 0.279 : 0.171; }

// The normal curve is within 1 / 2 + |y| exp(y^2 / 2) / sqrt(2 pi) of 1 / 2 at the imaginary part
// y. The sigmoid of w is 1 / 2 plus half of tanh(w / 2). That is at most 4.2 if |Im w| <= 2.67 or
// |Re w| >= 1. For |y| <= 1.5, the cubic has the first up to a real part of 0.9, and then the
// second.
double BoundLogMagnitude(GeluCurve curve, double imaginary_part) {
  if (curve == GeluCurve::kNormal) {
    return std::log(0.5 + 0.4 * imaginary_part) + imaginary_part * imaginary_part / 2;
  }
  return imaginary_part <= (curve == GeluCurve::kCubic ? 1.5 : 2.67) ? std::log(2.1) : INFINITY;
}

}  // namespace keylease::compiler
