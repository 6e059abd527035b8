#include "compiler/frontend/exact_arithmetic.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "compiler/frontend/reference.h"

namespace keylease::compiler {
namespace {

// About one in 100,000 is within kRelativeTieTolerance of a decimal this short.
constexpr int kMaxNeighborDigitCount = 9;
// Of a fraction's numerator and denominator.
constexpr double kMaxFractionPart = 100'000;
constexpr double kMaxExactExponent = 16;
// Of one node. Quads are computed in software, so a larger matrix counts as not exact.
constexpr size_t kMaxProductCount = size_t{1} << 18;

// `magnitude` is positive.
std::optional<Quad> FindShortDecimal(double magnitude) {
  std::array<char, 32> text{};
  const char* end = std::to_chars(text.data(), text.data() + text.size(), magnitude,
                                  std::chars_format::scientific)
                        .ptr;
  const char* next = text.data();
  int64_t digits = 0;
  int digit_count = 0;
  for (; *next != 'e'; ++next) {
    if (*next == '.') continue;
    digits = 10 * digits + (*next - '0');
    ++digit_count;
  }
  if (digit_count > kMaxDigitCount) return std::nullopt;
  int exponent = 0;
  std::from_chars(next + (next[1] == '+' ? 2 : 1), end, exponent);
  exponent -= digit_count - 1;
  Quad power = 1;
  for (int count = 0; count < std::abs(exponent); ++count) power *= 10;
  return exponent < 0 ? digits / power : digits * power;
}

// By continued fractions.
std::optional<Quad> FindSimpleFraction(double magnitude) {
  double fraction = magnitude;
  for (double denominator = 1, previous = 0; denominator <= kMaxFractionPart;) {
    const double numerator = std::round(magnitude * denominator);
    if (numerator > kMaxFractionPart) break;
    if (numerator / denominator == magnitude) return static_cast<Quad>(numerator) / denominator;
    fraction = 1 / (fraction - std::floor(fraction));
    previous = std::exchange(denominator, std::floor(fraction) * denominator + previous);
  }
  return std::nullopt;
}

std::vector<WrittenNumber> ReadWrittenNumbers(std::span<const double> numbers) {
  std::vector<WrittenNumber> result;
  for (size_t index = 0; index < numbers.size(); ++index) {
    const bool is_repeated = index > 0 && numbers[index] == numbers[index - 1];
    result.push_back(is_repeated ? result.back() : ReadWrittenNumber(numbers[index]));
  }
  return result;
}

bool IsArithmetic(const Circuit& circuit, const CircuitNode& node) {
  using enum Operation;
  constexpr std::array kOperations = {kAbs,        kAdd,     kAffine,  kConcatenate,   kConvolve,
                                      kDivide,     kInverse, kMaximum, kCumulativeSum, kMinimum,
                                      kMultiply,   kPower,   kRelu,    kPolynomial,    kRotate,
                                      kRollingSum, kSum,     kSubtract};
  const auto is_complex = [&](size_t operand) { return circuit.nodes[operand].is_complex; };
  return std::ranges::count(kOperations, node.operation) > 0 &&
         std::ranges::none_of(node.operands, is_complex) &&
         node.exponent == std::floor(node.exponent) &&
         std::abs(node.exponent) <= kMaxExactExponent &&
         node.entries.size() + node.length * (node.coefficients.size() + node.window) <=
             kMaxProductCount;
}

}  // namespace

WrittenNumber ReadWrittenNumber(double number) {
  const double magnitude = std::abs(number);
  if (magnitude <= kMaxFractionPart && number == std::floor(number)) return {number};
  std::optional<Quad> value = FindShortDecimal(magnitude);
  if (!value) value = FindSimpleFraction(magnitude);
  if (!value) return {number, true};
  return {number < 0 ? -*value : *value};
}

Exactness Exactness::FromAddend(const WrittenNumber& number) {
  const auto scaled = static_cast<double>(number.value * 0x1p10);
  return {.is_exact = true,
          .is_verbatim = true,
          .is_dyadic = !number.is_rounded && scaled == std::floor(scaled),
          .has_rounded_addend = number.is_rounded,
          .is_zero = number.value == 0,
          .is_unit = GetAbsolute(number.value) == 1};
}

Exactness Exactness::FromFactor(const WrittenNumber& number) {
  return number.is_rounded ? Exactness() : FromAddend(number);
}

Exactness Exactness::FromStep(const WrittenNumber& step) {
  const Exactness factor = FromFactor(step);
  return {factor.is_exact, factor.is_verbatim, factor.is_dyadic};
}

Exactness Exactness::operator+(const Exactness& other) const {
  if (is_zero || other.is_zero) return is_zero ? other : *this;
  const Exactness both = Join(other);
  return {both.is_exact && (both.is_verbatim || !both.has_rounded_addend), both.is_dyadic,
          both.is_dyadic, both.has_rounded_addend};
}

Exactness Exactness::operator*(const Exactness& other) const {
  if (is_unit || other.is_unit) return is_unit ? other : *this;
  const Exactness both = Join(other);
  return {both.is_exact && !both.has_rounded_addend, both.is_dyadic, both.is_dyadic};
}

Exactness Exactness::Invert() const {
  return is_unit ? *this : Exactness{is_exact && !has_rounded_addend};
}

Exactness Exactness::Join(const Exactness& other) const {
  return {is_exact && other.is_exact, is_verbatim && other.is_verbatim,
          is_dyadic && other.is_dyadic, has_rounded_addend || other.has_rounded_addend};
}

double RoundToDigits(double number, int digit_count) {
  const std::string text = fmt::format("{:.{}g}", number, digit_count);
  double decimal = 0;
  std::from_chars(text.data(), text.data() + text.size(), decimal);
  return decimal;
}

bool IsComparison(const CircuitNode& node) {
  return node.operation == Operation::kGreater || node.operation == Operation::kGreaterEqual;
}

bool IsBesideDecimal(Operation comparison, double threshold, double tolerance) {
  const double decimal = RoundToDigits(threshold, kMaxNeighborDigitCount);
  const double distance =
      comparison == Operation::kGreater ? decimal - threshold : threshold - decimal;
  return distance > 0 && distance <= std::max(tolerance, kRelativeTieTolerance * std::abs(decimal));
}

std::vector<bool> ListComparedNodes(const Circuit& circuit) {
  const std::vector<bool> is_used = ListUsedNodes(circuit);
  std::vector<bool> is_compared(is_used.size());
  for (size_t index = is_used.size(); index-- > 0;) {
    const CircuitNode& node = circuit.nodes[index];
    if (is_used[index] && (IsComparison(node) || node.trees)) is_compared[index] = true;
    if (!is_compared[index]) continue;
    for (const size_t operand : node.operands) is_compared[operand] = true;
  }
  return is_compared;
}

WrittenNode::WrittenNode(const Circuit& circuit, const CircuitNode& node)
    : is_arithmetic(IsArithmetic(circuit, node)), resolutions(ReadWrittenNumbers(node.resolution)) {
  if (is_arithmetic || IsComparison(node)) constants = ReadWrittenNumbers(node.constants);
  if (!is_arithmetic) return;
  std::vector<double> values = node.coefficients;
  for (const MatrixEntry& entry : node.entries) values.push_back(entry.value);
  weights = ReadWrittenNumbers(values);
}

}  // namespace keylease::compiler
