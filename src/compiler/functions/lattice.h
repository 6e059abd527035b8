// Equally spaced values: what an input's resolution implies for the values computed from it.
#pragma once

#include <optional>
#include <span>

#include "compiler/analysis/interval.h"

namespace keylease::compiler {

// Each value is within `deviation` of first + k * step, for an integer k from 0 to `step_count`.
struct Lattice {
  double first = 0;
  double step = 0;
  double step_count = 0;
  double deviation = 0;

  double GetPoint(double index) const { return first + index * step; }
  // Contains the values that belong to a point.
  Interval EnclosePoint(double index) const;
  Interval GetRange() const { return EnclosePoint(0).Join(EnclosePoint(step_count)); }
  // Without the points at both ends whose values are outside `range`.
  Lattice Restrict(const Interval& range) const;

  auto operator<=>(const Lattice&) const = default;
};

Lattice ScaleLattice(const Lattice& lattice, double factor);

// These return no value if the steps have no common divisor that doubles can resolve.
std::optional<Lattice> AddLattices(const Lattice& left, const Lattice& right);
std::optional<Lattice> MultiplyLattices(const Lattice& left, const Lattice& right);
// Has the values of both.
std::optional<Lattice> JoinLattices(const Lattice& left, const Lattice& right);

}  // namespace keylease::compiler
