// Interval arithmetic on real and complex numbers.
#pragma once

#include <algorithm>
#include <cmath>
#include <compare>

namespace keylease::compiler {

struct Interval {
  double minimum = 0;
  double maximum = 0;

  static Interval FromPoint(double point) { return {point, point}; }

  bool Contains(double point) const { return minimum <= point && point <= maximum; }
  bool Contains(const Interval& other) const {
    return minimum <= other.minimum && other.maximum <= maximum;
  }
  double GetMagnitude() const { return std::max(-minimum, maximum); }
  double GetCenter() const { return (minimum + maximum) / 2; }
  double GetRadius() const { return (maximum - minimum) / 2; }
  Interval Widen(double margin) const { return {minimum - margin, maximum + margin}; }
  Interval Join(const Interval& other) const {
    return {std::min(minimum, other.minimum), std::max(maximum, other.maximum)};
  }
  // For two intervals that contain the same values, up to rounding.
  Interval Intersect(const Interval& other) const {
    const double lower = std::max(minimum, other.minimum);
    const double upper = std::min(maximum, other.maximum);
    return {std::min(lower, upper), std::max(lower, upper)};
  }
  Interval Square() const {
    const double nearest = std::max({minimum, -maximum, 0.0});
    return {nearest * nearest, GetMagnitude() * GetMagnitude()};
  }

  auto operator<=>(const Interval&) const = default;
};

inline Interval operator+(const Interval& left, const Interval& right) {
  return {left.minimum + right.minimum, left.maximum + right.maximum};
}

inline Interval operator*(const Interval& interval, double factor) {
  const double first = interval.minimum * factor;
  const double second = interval.maximum * factor;
  return {std::min(first, second), std::max(first, second)};
}

inline Interval operator*(const Interval& left, const Interval& right) {
  return (left * right.minimum).Join(left * right.maximum);
}

// A rectangle in the complex plane.
struct Range {
  Interval real;
  Interval imaginary;

  bool IsReal() const { return imaginary.GetMagnitude() == 0; }
  double GetMagnitude() const {
    return IsReal() ? real.GetMagnitude()
                    : std::hypot(real.GetMagnitude(), imaginary.GetMagnitude());
  }
  Range Square() const { return {real.Square() + imaginary.Square() * -1, real * imaginary * 2}; }
};

inline Range operator+(const Range& left, const Range& right) {
  return {left.real + right.real, left.imaginary + right.imaginary};
}

inline Range operator*(const Range& range, double factor) {
  return {range.real * factor, range.imaginary * factor};
}

inline Range operator*(const Range& left, const Range& right) {
  return {left.real * right.real + left.imaginary * right.imaginary * -1,
          left.real * right.imaginary + left.imaginary * right.real};
}

}  // namespace keylease::compiler
