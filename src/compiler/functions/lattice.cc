#include "compiler/functions/lattice.h"

#include <utility>

namespace keylease::compiler {
namespace {

constexpr double kRelativeRoundingError = 0x1p-51;
// Two steps count as commensurable if they are this close, relatively, to multiples of a third.
constexpr double kRelativeStepTolerance = 0x1p-44;
// Any two numbers are nearly commensurable with a small enough divisor.
constexpr double kMaxStepRatio = 1e6;
constexpr double kMaxStepCount = 0x1p40;

double GetRoundingError(const Lattice& lattice) {
  return kRelativeRoundingError * (std::abs(lattice.first) + lattice.step * lattice.step_count);
}

// By continued fractions. `tolerance` is the distance from a multiple that `larger` may have.
std::optional<double> FindCommonStep(double larger, double smaller, double tolerance = 0) {
  if (larger < smaller) std::swap(larger, smaller);
  tolerance += kRelativeStepTolerance * larger;
  if (smaller <= tolerance) return larger;
  double fraction = larger / smaller;
  for (double divisor = 1, previous = 0; divisor <= kMaxStepRatio;) {
    const double step = smaller / divisor;
    if (std::abs(std::remainder(larger, step)) <= tolerance) return step;
    fraction = 1 / (fraction - std::floor(fraction));
    previous = std::exchange(divisor, std::floor(fraction) * divisor + previous);
  }
  return std::nullopt;
}

// The same values on a step that nearly divides the lattice's own.
Lattice RefineLattice(const Lattice& lattice, double step) {
  const double ratio = step == 0 ? 0 : std::round(lattice.step / step);
  return {lattice.first, step, ratio * lattice.step_count,
          lattice.deviation + std::abs(std::fma(ratio, step, -lattice.step)) * lattice.step_count};
}

double GetUsedStep(const Lattice& lattice) { return lattice.step_count == 0 ? 0 : lattice.step; }

std::optional<Lattice> CheckResolvable(const Lattice& lattice) {
  if (!(lattice.step_count <= kMaxStepCount)) return std::nullopt;
  if (lattice.step_count > 0 && !(lattice.deviation < lattice.step / 1024)) return std::nullopt;
  return lattice;
}

}  // namespace

Interval Lattice::EnclosePoint(double index) const {
  return Interval::FromPoint(GetPoint(index)).Widen(deviation + GetRoundingError(*this));
}

Lattice Lattice::Restrict(const Interval& range) const {
  if (step_count == 0) return *this;
  const Interval indices = (range + Interval::FromPoint(-first)) * (1 / step);
  const double margin = 2 * (deviation + GetRoundingError(*this)) / step;
  const double begin = std::clamp(std::ceil(indices.minimum - margin), 0.0, step_count);
  const double end = std::clamp(std::floor(indices.maximum + margin), begin, step_count);
  return {GetPoint(begin), step, end - begin,
          deviation + (begin == 0 ? 0 : GetRoundingError(*this))};
}

Lattice ScaleLattice(const Lattice& lattice, double factor) {
  const double magnitude = std::abs(factor);
  if (factor == 0) return {};
  if (factor == 1) return lattice;
  return {factor * lattice.GetPoint(factor < 0 ? lattice.step_count : 0), magnitude * lattice.step,
          lattice.step_count, magnitude * (lattice.deviation + GetRoundingError(lattice))};
}

std::optional<Lattice> AddLattices(const Lattice& left, const Lattice& right) {
  const std::optional<double> step = FindCommonStep(GetUsedStep(left), GetUsedStep(right));
  if (!step) return std::nullopt;
  const Lattice first = RefineLattice(left, *step);
  const Lattice second = RefineLattice(right, *step);
  const double sum = left.first + right.first;
  return CheckResolvable(
      {sum, *step, first.step_count + second.step_count,
       first.deviation + second.deviation + kRelativeRoundingError * std::abs(sum)});
}

// (a + i s)(b + j t) = a (b + j t) + b i s + i j s t.
std::optional<Lattice> MultiplyLattices(const Lattice& left, const Lattice& right) {
  const Lattice steps{0, left.step, left.step_count};
  Lattice products{0, left.step * right.step, left.step_count * right.step_count};
  products.deviation = GetRoundingError(products) +
                       left.deviation * right.GetRange().GetMagnitude() +
                       right.deviation * steps.GetRange().GetMagnitude();
  const std::optional<Lattice> linear_terms =
      AddLattices(ScaleLattice(right, left.first), ScaleLattice(steps, right.first));
  return linear_terms ? AddLattices(*linear_terms, products) : std::nullopt;
}

std::optional<Lattice> JoinLattices(const Lattice& left, const Lattice& right) {
  if (right.first < left.first) return JoinLattices(right, left);
  const double distance = right.first - left.first;
  const double rounding_error = GetRoundingError(left) + GetRoundingError(right);
  std::optional<double> step = FindCommonStep(GetUsedStep(left), GetUsedStep(right));
  const double tolerance = 4 * (rounding_error + left.deviation + right.deviation);
  if (step) step = FindCommonStep(*step, distance <= tolerance ? 0 : distance, tolerance);
  if (!step) return std::nullopt;
  const Lattice lower = RefineLattice(left, *step);
  const Lattice upper = RefineLattice(right, *step);
  const Lattice shift = RefineLattice({0, distance, 1, rounding_error}, *step);
  return CheckResolvable({left.first, *step,
                          std::max(lower.step_count, shift.step_count + upper.step_count),
                          std::max(lower.deviation, shift.deviation + upper.deviation)});
}

}  // namespace keylease::compiler
