#include "compiler/networks/unit_forms.h"

#include <algorithm>
#include <cmath>

namespace keylease::compiler {
namespace {

constexpr size_t kMaxDescentSweepCount = 4000;
constexpr size_t kMaxDescentWork = 40'000'000;

}  // namespace

void UnitForms::AddUnit(UnitForm form) {
  form.coefficients.push_back(
      {static_cast<uint32_t>(forms_.size()), std::exchange(form.remainder, 0) + kUnitSumError});
  forms_.push_back(std::move(form));
}

void UnitForms::AddUnitBall(size_t count) {
  balls_.emplace_back(forms_.size(), forms_.size() + count);
  for (size_t index = 0; index < count; ++index) AddUnit({.remainder = 1, .range = {-1, 1}});
}

double UnitForms::BoundRadius(SparseView coefficients) const {
  double radius = 0;
  size_t index = 0;
  for (const auto [begin, end] : balls_) {
    radius += SumEntryMagnitudes(SelectEntries(coefficients, index, begin)) +
              std::sqrt(SumEntrySquares(SelectEntries(coefficients, begin, end)));
    index = end;
  }
  return radius + SumEntryMagnitudes(SelectEntries(coefficients, index));
}

UnitForm UnitForms::EvaluateRow(const UnitRow& row) {
  UnitForm form{.center = row.bias, .range = Interval::FromPoint(row.bias)};
  double magnitude_sum = std::abs(row.bias);
  for (const auto [unit, weight] : row.weights) {
    const UnitForm& operand = forms_[unit];
    budget_.Charge(2 * operand.coefficients.size());
    form.center += weight * operand.center;
    accumulator_.AddMultiple(weight, operand.coefficients);
    form.range = form.range + operand.range * weight;
    magnitude_sum += std::abs(weight) *
                     (1 + std::abs(operand.center) + SumEntryMagnitudes(operand.coefficients));
  }
  form.coefficients = accumulator_.TakeSum();
  form.remainder = row.rounding_error + 2 * kUnitSumError * magnitude_sum;
  form.range =
      form.range.Intersect(Interval::FromPoint(form.center).Widen(BoundRadius(form.coefficients)))
          .Widen(form.remainder);
  is_in_range_ &= magnitude_sum <= kMaxNumber;
  return form;
}

// By coordinate descent over the unknowns.
std::vector<double> UnitForms::FindNearestPoint(std::span<const UnitRow> rows) {
  std::vector<double> point;
  std::vector<SparseVector> columns(forms_.size());
  size_t sweep_work = columns.size();
  for (const UnitRow& row : rows) {
    const UnitForm form = budget_.IsExhausted() ? UnitForm() : EvaluateRow(row);
    for (const auto [unit, value] : form.coefficients) {
      columns[unit].push_back({static_cast<uint32_t>(point.size()), value});
    }
    point.push_back(form.center);
    sweep_work += 3 * form.coefficients.size();
  }
  const size_t sweep_count = std::min(kMaxDescentSweepCount, kMaxDescentWork / sweep_work + 1);
  budget_.Charge(sweep_count * sweep_work);
  std::vector<double> unknowns(columns.size());
  for (size_t step = 0; step < sweep_count * columns.size(); ++step) {
    const SparseVector& column = columns[step % columns.size()];
    double& unknown = unknowns[step % columns.size()];
    const double square_sum = SumEntrySquares(column);
    if (!std::isnormal(square_sum)) continue;
    double projection = 0;
    for (const auto [index, value] : column) projection += value * point[index];
    const double change = std::clamp(unknown - projection / square_sum, -1.0, 1.0) - unknown;
    unknown += change;
    for (const auto [index, value] : column) point[index] += change * value;
  }
  return point;
}

// On [l, u] with l < 0 < u, the ReLU is s x + c (1 + e), with s = u / (u - l), c = -s l / 2 and e
// in [-1, 1].
UnitForm EncloseRelu(const UnitForm& argument, double factor) {
  const auto [minimum, maximum] = argument.range;
  const double slope = minimum < 0 ? maximum / (maximum - minimum) : 1;
  const double offset = std::max(-slope * minimum / 2, 0.0);
  UnitForm form{(slope * argument.center + offset) / factor, argument.coefficients,
                (offset + 2 * argument.remainder) / factor,
                Interval{std::max(minimum, 0.0), maximum} * (1 / factor)};
  for (SparseEntry& entry : form.coefficients) entry.value *= slope / factor;
  return form;
}

UnitForm EncloseGelu(UnitForm argument, double distance, double factor) {
  argument.range.maximum = std::max(argument.range.maximum, kUnitSumError * factor);
  UnitForm form = EncloseRelu(argument, factor);
  const double gap = distance / factor;
  form.center -= gap / 2;
  form.remainder += gap / 2;
  form.range.minimum -= gap;
  return form;
}

}  // namespace keylease::compiler
