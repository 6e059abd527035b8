// The operations of a circuit, with one table row each. docs/circuits.md defines them.
#pragma once

#include <span>
#include <string_view>

namespace keylease::compiler {

enum class Operation {
  kInput,
  kAbs,
  kAdd,
  kAffine,
  kChebyshev,
  kConcatenate,
  kConjugate,
  kConvolve,
  kCountRecords,
  kCumulativeSum,
  kDivide,
  kErf,
  kExp,
  kGreater,
  kGreaterEqual,
  kInterpolate,
  kInverse,
  kLog,
  kMaximum,
  kMeanRecords,
  kMinimum,
  kMultiply,
  kPolynomial,
  kPower,
  kRelu,
  kRollingSum,
  kRotate,
  kRound,
  kSigmoid,
  kSoftmax,
  kSqrt,
  kSubtract,
  kSum,
  kSumRecords,
  kSwitchKey,
  kTanh,
  kTreeEnsemble,
  kWeightedMedian,
  // log(1 + exp(x)). Only the compiler's rewrite of softmax has it.
  kSoftplus,
};

enum class OperationShape {
  // Element-wise, of one input.
  kUnary,
  // Element-wise, of two inputs or of one and `constant`.
  kBinary,
  // Over the elements of one record.
  kVector,
  // Over the records of a batch.
  kBatch,
};

struct OperationTraits {
  Operation operation;
  std::string_view name;
  OperationShape shape;
  // Whether it is a polynomial in its operands or their conjugates. The other operations need real
  // operands, and the compiler approximates them.
  bool is_exact;
  // Set for a real, element-wise function other than a comparison. `second` is the second operand,
  // `constant`, `exponent` or `resolution`.
  long double (*evaluate)(long double first, long double second) = nullptr;
};

// The operations that a circuit file may name, in alphabetical order.
std::span<const OperationTraits> ListOperations();
const OperationTraits& GetTraits(Operation operation);

inline bool IsElementWise(Operation operation) {
  const OperationShape shape = GetTraits(operation).shape;
  return shape == OperationShape::kUnary || shape == OperationShape::kBinary;
}

// These have an approximation of their own, from their values in the complex plane.
inline bool IsAnalytic(Operation operation) {
  return operation == Operation::kSigmoid || operation == Operation::kTanh ||
         operation == Operation::kExp;
}

// These are linear on each side of one point.
inline bool IsKink(Operation operation) {
  return operation == Operation::kAbs || operation == Operation::kRelu ||
         operation == Operation::kMinimum || operation == Operation::kMaximum;
}

// The function that is linear between the points (knots[i], values[i]), and constant beyond them.
// `knots` are in ascending order, and not empty.
double Interpolate(std::span<const double> knots, std::span<const double> values, double argument);

// The index of the least value at which the weights of the values up to it reach half of their
// total, up to rounding. Their sums are exact, after a rounding to 2^-50 of the total, so the
// result changes by at most as much as any value does. `weights` are as many, and positive.
size_t FindWeightedMedian(std::span<const double> values, std::span<const double> weights);

}  // namespace keylease::compiler
