// The distribution functions F of the activations z F(z), and bounds of them.
#pragma once

#include "compiler/analysis/interval.h"

namespace keylease::compiler {

enum class GeluCurve {
  kNormal,
  // The sigmoid, for a SiLU.
  kLogistic,
  // The sigmoid of kCubicSlope (z + kCubicCoefficient z^3), for a GELU's approximation by tanh.
  kCubic,
};

// sqrt(8 / pi).
inline constexpr double kCubicSlope = 1.5957691216057308;
inline constexpr double kCubicCoefficient = 0.044715;

// For every curve, these hold the derivative of z F(z), and bound z times that of F.
inline constexpr Interval kGeluSlopes = {-0.13, 1.13};
inline constexpr double kMaxWeightedDensity = 0.243;

long double EvaluateCurve(GeluCurve curve, long double argument);
// By which z F(z) is below the ReLU.
double GetMaxReluDistance(GeluCurve curve);
// The logarithm of a bound of |F - 1 / 2| for all arguments with at most this imaginary part. It is
// infinite unless F is analytic there.
double BoundLogMagnitude(GeluCurve curve, double imaginary_part);

}  // namespace keylease::compiler
