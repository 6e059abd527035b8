// The arithmetic in which the operands of comparisons are defined. See docs/circuits.md.
#pragma once

#include <cfloat>
#include <vector>

#include "compiler/frontend/circuit.h"

namespace keylease::compiler {

// Has 113 bits, so its rounding errors are far below the distance of two doubles.
#if LDBL_MANT_DIG >= 113
using Quad = long double;
#else
using Quad = __float128;
#endif

// A sum of Quads that is at most this fraction of its terms is zero in exact arithmetic.
inline constexpr double kRelativeQuadError = 0x1p-80;
// Operands that are not exact are equal if they differ by at most this fraction of their magnitude.
inline constexpr double kRelativeTieTolerance = 1e-14;
// Or by this fraction of the terms that they were computed from, which is 4 units in the last
// place.
inline constexpr double kRelativeTermTolerance = 0x1p-50;
// An operand below this multiple of its tolerance, such as an epsilon, ties only with its own
// value.
inline constexpr double kMinToleranceRatio = 1024;

// About one in 20,000 computed doubles has a decimal form this short by chance.
inline constexpr int kMaxDigitCount = 12;

inline Quad GetAbsolute(Quad value) { return value < 0 ? -value : value; }

// The number that a double of a circuit stands for.
struct WrittenNumber {
  Quad value = 0;
  // Whether it is neither a decimal of up to 12 digits nor a simple fraction, such as 5 / 9.
  // `value` is then the double itself.
  bool is_rounded = false;
};

WrittenNumber ReadWrittenNumber(double number);

// How far doubles could change a value. It follows from the circuit, and is equal for all records.
struct Exactness {
  static Exactness FromAddend(const WrittenNumber& number);
  static Exactness FromFactor(const WrittenNumber& number);
  // Of the multiples of a resolution.
  static Exactness FromStep(const WrittenNumber& step);

  Exactness operator+(const Exactness& other) const;
  Exactness operator*(const Exactness& other) const;
  Exactness Invert() const;
  // Of a value that is either one.
  Exactness Join(const Exactness& other) const;

  // Whether only arithmetic on multiples of a resolution gave it. A rounded number may be added to
  // a value with `is_verbatim`, which keeps the sign of the sum, but takes no other part in it.
  bool is_exact = false;
  // Whether an evaluation in doubles gives the double nearest to it.
  bool is_verbatim = false;
  // Whether it is a multiple of 2^-10, so that doubles hold its sums and products.
  bool is_dyadic = false;
  bool has_rounded_addend = false;
  // These two are for constants.
  bool is_zero = false;
  bool is_unit = false;
};

// The double nearest to the decimal of `digit_count` digits that is nearest to `number`.
double RoundToDigits(double number, int digit_count = kMaxDigitCount);

bool IsComparison(const CircuitNode& node);

// Whether `threshold` is within kRelativeTieTolerance or `tolerance` of a short decimal, on the
// side where a tie would change the result for that decimal, as in x > nextafter(1, 0). That may be
// the intention or a rounding error, so such a threshold ties only if EnumerateTies finds a tie in
// doubles too.
bool IsBesideDecimal(Operation comparison, double threshold, double tolerance = 0);

// Per node, whether it is a comparison or a tree_ensemble that an output depends on, or one of
// those depends on it.
std::vector<bool> ListComparedNodes(const Circuit& circuit);

// The numbers of one node.
struct WrittenNode {
  WrittenNode() = default;
  WrittenNode(const Circuit& circuit, const CircuitNode& node);

  // Whether ComputeArithmetic takes the node.
  bool is_arithmetic = false;
  std::vector<WrittenNumber> resolutions;
  std::vector<WrittenNumber> constants;
  // Of `entries`, or else of `coefficients`.
  std::vector<WrittenNumber> weights;
};

// One element of an element-wise node with `is_arithmetic`. `right` is its second operand or its
// constant. Value has +, *, unary -, Invert, SelectMaximum, FromAddend and FromFactor.
template <typename Value>
Value ComputeElementWise(const CircuitNode& node, const WrittenNode& numbers, const Value& left,
                         const Value& right) {
  using enum Operation;
  Value result = Value::FromAddend({node.operation == kPower ? 1.0 : 0.0});
  switch (node.operation) {
    case kAdd:
      return left + right;
    case kSubtract:
      return left + -right;
    case kMultiply:
      return left * right;
    case kDivide:
      return left * right.Invert();
    case kInverse:
      return left.Invert();
    case kMaximum:
    case kRelu:
      return left.SelectMaximum(node.operation == kRelu ? result : right);
    case kMinimum:
      return -(-left).SelectMaximum(-right);
    case kAbs:
      return left.SelectMaximum(-left);
    case kPower:
      for (int count = 0; count < std::abs(node.exponent); ++count) result = result * left;
      return node.exponent < 0 ? result.Invert() : result;
    default:
      for (size_t degree = numbers.weights.size(); degree-- > 1;) {
        result = (result + Value::FromFactor(numbers.weights[degree])) * left;
      }
      return result + Value::FromAddend(numbers.weights[0]);
  }
}

// The elements of a node with `is_arithmetic`. `values` are those of the earlier nodes.
template <typename Value>
std::vector<Value> ComputeArithmetic(const CircuitNode& node, const WrittenNode& numbers,
                                     const std::vector<std::vector<Value>>& values) {
  using enum Operation;
  std::vector<Value> result;
  if (node.operation == kConcatenate) {
    for (const size_t operand : node.operands) {
      result.insert(result.end(), values[operand].begin(), values[operand].end());
    }
    return result;
  }
  const std::vector<Value>& left = values[node.operands.front()];
  const bool has_factors = node.operation == kMultiply || node.operation == kDivide;
  for (size_t index = 0; index < node.length; ++index) {
    const bool has_constant = !node.constants.empty() && node.operation != kAffine;
    const WrittenNumber constant = has_constant ? numbers.constants[index] : WrittenNumber();
    Value value = has_factors ? Value::FromFactor(constant) : Value::FromAddend(constant);
    if (IsElementWise(node.operation)) {
      if (node.operands.size() == 2) value = values[node.operands[1]][index];
      value = ComputeElementWise(node, numbers, left[index], value);
    } else if (node.operation == kRotate) {
      value = left[(index + node.steps) % left.size()];
    } else if (node.operation == kCumulativeSum) {
      value = index == 0 ? left[0] : result.back() + left[index];
    } else if (node.operation == kConvolve) {
      for (size_t tap = 0; tap < numbers.weights.size(); ++tap) {
        value = value + left[index + tap * node.dilation] * Value::FromFactor(numbers.weights[tap]);
      }
    } else if (node.operation != kAffine) {
      const size_t window = node.operation == kSum ? left.size() : node.window;
      for (size_t offset = 0; offset < window; ++offset) value = value + left[index + offset];
    }
    result.push_back(value);
  }
  for (size_t index = 0; index < node.entries.size(); ++index) {
    const MatrixEntry& entry = node.entries[index];
    result[entry.row] =
        result[entry.row] + left[entry.column] * Value::FromFactor(numbers.weights[index]);
  }
  for (size_t row = 0; node.operation == kAffine && row < node.length; ++row) {
    result[row] = result[row] + Value::FromAddend(numbers.constants[row]);
  }
  return result;
}

}  // namespace keylease::compiler
