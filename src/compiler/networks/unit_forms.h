// Encloses the exact values of a network's units by affine forms, for every input in range.
#pragma once

#include "compiler/networks/neural_network.h"

namespace keylease::compiler {

// The exact value is `center` plus each coefficient times an unknown in [-1, 1], plus at most
// `remainder`. It is also within `range`. Each unit introduces the unknown with its index.
struct UnitForm {
  double center = 0;
  SparseVector coefficients;
  double remainder = 0;
  Interval range;
};

class UnitForms {
 public:
  explicit UnitForms(WorkBudget& budget) : budget_(budget) {}

  size_t GetUnitCount() const { return forms_.size(); }
  // Whether no sum has exceeded kMaxNumber.
  bool IsInRange() const { return is_in_range_; }

  // The remainder of `form` becomes the coefficient of the unit's unknown.
  void AddUnit(UnitForm form);
  // Units whose vector has a Euclidean norm of at most 1.
  void AddUnitBall(size_t count);

  UnitForm EvaluateRow(const UnitRow& row);
  // About the point nearest to the origin that the forms of `rows` admit. It proves nothing, but
  // the projection on its direction has the best lower bound.
  std::vector<double> FindNearestPoint(std::span<const UnitRow> rows);

 private:
  double BoundRadius(SparseView coefficients) const;

  WorkBudget& budget_;
  std::vector<UnitForm> forms_;
  // The first and the end index of each ball.
  std::vector<std::pair<size_t, size_t>> balls_;
  SparseAccumulator accumulator_{budget_};
  bool is_in_range_ = true;
};

// Of the ReLU of `argument`, divided by `factor`. Requires a positive maximum.
UnitForm EncloseRelu(const UnitForm& argument, double factor);
// Likewise for a function that is below the ReLU by at most `distance`.
UnitForm EncloseGelu(UnitForm argument, double distance, double factor);

}  // namespace keylease::compiler
