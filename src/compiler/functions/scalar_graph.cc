#include "compiler/functions/scalar_graph.h"

#include <algorithm>
#include <stdexcept>

#include "compiler/functions/approximator.h"
#include "compiler/passes/linear_map.h"

namespace keylease::compiler {
namespace {

constexpr double kRelativeRoundingError = 0x1p-52;
// Bounds the time and the memory of the affine forms. Later sums use only intervals.
constexpr uint64_t kMaxFormTermCount = uint64_t{1} << 23;
// It bounds the memory too, at about 200 bytes per scalar.
constexpr uint64_t kWorkPerScalar = 2500;
constexpr uint64_t kWorkPerOperand = 60;
constexpr uint64_t kWorkPerFormTerm = 8;

// x and conj(x), whose sum and product are real.
bool ReadsConjugatePair(const Circuit& circuit, const CircuitNode& node) {
  const auto [first, second] = std::minmax(node.operands.front(), node.operands.back());
  return node.operation != Operation::kSubtract &&
         circuit.nodes[second].operation == Operation::kConjugate &&
         circuit.nodes[second].operands[0] == first;
}

FunctionImage TabulateImage(const UnivariateFunction& function, const Lattice& lattice,
                            double slope) {
  FunctionImage image{.slope = slope};
  for (size_t index = 0; index <= lattice.step_count; ++index) {
    const Interval argument = lattice.EnclosePoint(index);
    const Interval value = function.Enclose(argument).value;
    const Interval residual = RoundOutward(value + RoundOutward(argument * -slope));
    const Lattice point{.first = value.GetCenter(), .deviation = 2 * value.GetRadius()};
    if (index == 0) image = {{value, point}, slope, residual};
    image.values.range = image.values.range.Join(value);
    image.residual = image.residual.Join(residual);
    if (!std::isfinite(value.GetRadius())) image.values.lattice.reset();
    if (image.values.lattice) image.values.lattice = JoinLattices(*image.values.lattice, point);
  }
  return image;
}

}  // namespace

double AffineForm::GetRadius() const {
  double radius = remainder;
  for (const WeightedScalar& term : terms) radius += std::abs(term.weight);
  return radius * (1 + kRelativeRoundingError * terms.size());
}

bool ValueSet::IsTabulable() const { return lattice && lattice->step_count < kMaxTableSize; }

FunctionImage ComputeImage(const UnivariateFunction& function, const ValueSet& arguments,
                           WorkBudget& budget) {
  const Interval& range = arguments.range;
  // Any slope is valid. The ends of the range miss a tie at them by their rounding errors.
  const auto evaluate = [&](double argument) {
    return function.Enclose(Interval::FromPoint(argument), kMinRelativeSeparation)
        .value.GetCenter();
  };
  double slope = (evaluate(range.maximum) - evaluate(range.minimum)) / (2 * range.GetRadius());
  if (!std::isfinite(slope) || range.GetRadius() < 0x1p-40 * range.GetMagnitude()) slope = 0;
  if (arguments.IsTabulable()) {
    budget.Charge(2 * function.GetWork() * (arguments.lattice->step_count + 1));
    return TabulateImage(function, *arguments.lattice, slope);
  }
  budget.Charge(2 * function.GetCellWork());
  return {{function.EncloseInCells(range).value}, slope, function.EncloseResidual(range, slope)};
}

AffineForm ScalarGraph::CombineForms(std::span<const WeightedScalar> operands, double constant) {
  AffineForm form{constant};
  double magnitude = std::abs(constant);
  weight_sums_.resize(scalars_.size());
  for (const auto& [id, weight] : operands) {
    const AffineForm& operand = scalars_[id].form;
    if (form_term_count_ > kMaxFormTermCount) {
      const Interval range = scalars_[id].values.range * weight;
      form.center += range.GetCenter();
      form.remainder += range.GetRadius();
      magnitude += range.GetMagnitude();
      continue;
    }
    form_term_count_ += operand.terms.size();
    budget_.Charge(kWorkPerFormTerm * operand.terms.size());
    form.center += weight * operand.center;
    form.remainder += std::abs(weight) * operand.remainder;
    magnitude += std::abs(weight) * (std::abs(operand.center) + operand.GetRadius());
    for (const WeightedScalar& term : operand.terms) {
      if (weight_sums_[term.id] == 0) form.terms.push_back({term.id});
      weight_sums_[term.id] += weight * term.weight;
    }
  }
  for (WeightedScalar& term : form.terms) term.weight = std::exchange(weight_sums_[term.id], 0);
  std::erase_if(form.terms, [](const WeightedScalar& term) { return term.weight == 0; });
  form.remainder += kRelativeRoundingError * (operands.size() + 1) * magnitude;
  return form;
}

ScalarId ScalarGraph::AddScalar(Scalar scalar, double radius) {
  budget_.Charge(kWorkPerScalar + kWorkPerOperand * scalar.operands.size());
  const ScalarId id = scalars_.size();
  if (radius != 0) scalar.form.terms.push_back({id, radius});
  for (const WeightedScalar& operand : scalar.operands) {
    scalar.is_real &= scalars_[operand.id].is_real;
  }
  auto& [range, lattice] = scalar.values;
  const Interval form_range =
      RoundOutward(Interval::FromPoint(scalar.form.center).Widen(scalar.form.GetRadius()));
  range = scalar.is_real ? range.Intersect(form_range) : form_range;
  if (!scalar.is_real) lattice.reset();
  if (lattice) {
    lattice = lattice->Restrict(range);
    range = range.Intersect(lattice->GetRange());
  }
  scalars_.push_back(std::move(scalar));
  return id;
}

ScalarId ScalarGraph::AddInput(const CircuitNode& input, size_t element) {
  ValueSet values{{input.minimum[element], input.maximum[element]}};
  if (input.is_complex) {
    return AddScalar({.is_real = false}, 1.415 * values.range.GetMagnitude());
  }
  if (const double resolution = input.GetResolution(element); resolution > 0) {
    const auto [first, last] = input.GetMultipleRange(element);
    values.lattice = {first * resolution, resolution, last - first,
                      2 * kRelativeRoundingError * values.range.GetMagnitude()};
    values.range = values.lattice->GetRange();
  } else if (values.range.GetRadius() == 0) {
    values.lattice = {values.range.minimum};
  }
  const AffineForm form{
      values.range.GetCenter(), {}, kRelativeRoundingError * values.range.GetMagnitude()};
  return AddScalar({.values = values, .form = form}, values.range.GetRadius());
}

ScalarId ScalarGraph::AddSum(std::vector<WeightedScalar> operands, double constant,
                             const ConstantErrors& errors) {
  if (operands.size() == 1 && operands[0].weight == 1 && constant == 0 &&
      errors == ConstantErrors()) {
    return operands[0].id;
  }
  Scalar sum{.kind = ScalarKind::kSum,
             .constant = constant,
             .rounding_error = errors.constant,
             .values = {Interval::FromPoint(constant), Lattice{constant}},
             .form = CombineForms(operands, constant)};
  auto& [range, lattice] = sum.values;
  for (const auto& [id, weight] : operands) {
    const ValueSet& operand = scalars_[id].values;
    range = RoundOutward(range + RoundOutward(operand.range * weight));
    sum.rounding_error += errors.weight * operand.range.GetMagnitude();
    if (!lattice || weight == 0) continue;
    lattice = operand.lattice ? AddLattices(*lattice, ScaleLattice(*operand.lattice, weight))
                              : std::nullopt;
  }
  range = range.Widen(sum.rounding_error);
  sum.form.remainder += sum.rounding_error;
  if (lattice) lattice->deviation += sum.rounding_error;
  sum.operands = std::move(operands);
  return AddScalar(std::move(sum));
}

// (a + s)(b + t) = b (a + s) + a (b + t) - a b + s t, where only s t is not affine.
ScalarId ScalarGraph::AddProduct(ScalarId left, ScalarId right) {
  const Scalar& first = scalars_[left];
  const Scalar& second = scalars_[right];
  const auto get_offsets = [](const Scalar& factor) {
    return RoundOutward(factor.values.range +
                        Interval::FromPoint(-factor.values.range.GetCenter()));
  };
  const bool is_square = left == right && first.is_real;
  const Interval cross_term = RoundOutward(is_square ? get_offsets(first).Square()
                                                     : get_offsets(first) * get_offsets(second));
  const double first_center = first.values.range.GetCenter();
  const double second_center = second.values.range.GetCenter();
  const WeightedScalar linear_terms[] = {{left, second_center}, {right, first_center}};
  Scalar product{
      .kind = ScalarKind::kProduct,
      .operands = {{left}, {right}},
      .values = {RoundOutward(is_square ? first.values.range.Square()
                                        : first.values.range * second.values.range)},
      .form = CombineForms(linear_terms, cross_term.GetCenter() - first_center * second_center)};
  if (first.values.lattice && second.values.lattice) {
    product.values.lattice = MultiplyLattices(*first.values.lattice, *second.values.lattice);
  }
  return AddScalar(std::move(product), cross_term.GetRadius());
}

// Its range is the operand's times `factor`, and it has nothing else in common with the operand.
ScalarId ScalarGraph::AddOpaque(ScalarId operand, const Interval& factor) {
  const Interval range = RoundOutward(scalars_[operand].values.range * factor);
  const double radius = scalars_[operand].is_real ? range.GetRadius() : range.GetMagnitude();
  return AddScalar({.operands = {{operand, factor.GetMagnitude()}},
                    .values = {range},
                    .form = {scalars_[operand].is_real ? range.GetCenter() : 0}},
                   radius);
}

// Each window is the end of one block of `window` elements and the start of the next.
std::vector<ScalarId> ScalarGraph::AddWindowSums(const std::vector<ScalarId>& elements,
                                                 size_t window) {
  std::vector<ScalarId> sums = elements;
  for (size_t index = elements.size() - 1; index-- > 0 && !budget_.IsExhausted();) {
    if ((index + 1) % window != 0) sums[index] = AddSum({{elements[index]}, {sums[index + 1]}});
  }
  sums.resize(elements.size() - window + 1);
  ScalarId block_start = 0;
  for (size_t index = 0; index < sums.size() && !budget_.IsExhausted(); ++index) {
    if (index % window == 0) continue;
    const ScalarId last = elements[index + window - 1];
    block_start = index % window == 1 ? last : AddSum({{block_start}, {last}});
    sums[index] = AddSum({{sums[index]}, {block_start}});
  }
  return sums;
}

ScalarId ScalarGraph::AddElement(const Circuit& circuit, size_t element) {
  const CircuitNode& node = circuit.nodes.back();
  if (node.operation == Operation::kInput) return AddInput(node, element);
  if (node.operation == Operation::kConvolve) {
    std::vector<WeightedScalar> taps(node.coefficients.size());
    for (size_t tap = 0; tap < taps.size(); ++tap) {
      taps[tap] = {nodes_[node.operands[0]][element + tap * node.dilation], node.coefficients[tap]};
    }
    return AddSum(std::move(taps));
  }
  const ScalarId left = nodes_[node.operands.front()][element];
  const ScalarId right = nodes_[node.operands.back()][element];
  switch (node.operation) {
    case Operation::kAdd:
    case Operation::kSubtract:
      return AddSum({{left}, {right, node.operation == Operation::kAdd ? 1.0 : -1.0}});
    case Operation::kMultiply:
      return AddProduct(left, right);
    case Operation::kPolynomial: {
      ScalarId sum = AddSum({}, node.coefficients.back());
      for (size_t degree = node.coefficients.size() - 1; degree-- > 0;) {
        sum = AddSum({{AddProduct(sum, left)}}, node.coefficients[degree]);
      }
      return sum;
    }
    case Operation::kSwitchKey:
      return left;
    case Operation::kConjugate:
      return scalars_[left].is_real ? left : AddOpaque(left, {1, 1});
    default:
      break;
  }
  if (GetTraits(node.operation).shape != OperationShape::kBatch) {
    throw std::logic_error("the range analysis has no rule for the operation of node " + node.name);
  }
  if (circuit.nodes[node.operands[0]].is_per_batch) return left;
  if (node.operation == Operation::kMeanRecords) return AddOpaque(left, {1, 1});
  const ScalarId id = AddOpaque(left, {1, static_cast<double>(circuit.max_records)});
  // The sums of any number of points lie on a lattice with the points' common divisor.
  if (const std::optional<Lattice> points = scalars_[left].values.lattice) {
    const double count = circuit.max_records;
    const Lattice offsets{0, points->step, points->step_count * count, points->deviation * count};
    auto& [range, lattice] = scalars_[id].values;
    lattice = AddLattices(ScaleLattice({1, 1, count - 1}, points->first), offsets);
    if (lattice) lattice = lattice->Restrict(range);
  }
  return id;
}

void ScalarGraph::AddExactNode(const Circuit& circuit, const ConstantErrors& errors) {
  const CircuitNode& node = circuit.nodes.back();
  if (node.operation == Operation::kRollingSum) {
    return nodes_.push_back(AddWindowSums(nodes_[node.operands[0]], node.window));
  }
  const std::optional<LinearMap> map =
      node.operands.empty() ? std::nullopt : GetLinearMap(node, nodes_[node.operands[0]].size());
  const bool is_real_pair = node.operands.size() == 2 && ReadsConjugatePair(circuit, node);
  std::vector<ScalarId> elements(node.length);
  for (size_t element = 0, next = 0; element < node.length && !budget_.IsExhausted(); ++element) {
    std::vector<WeightedScalar> operands;
    for (; map && next < map->entries.size() && map->entries[next].row == element; ++next) {
      const MatrixEntry& entry = map->entries[next];
      operands.push_back({nodes_[node.operands[0]][entry.column], entry.value});
    }
    elements[element] = map ? AddSum(std::move(operands), map->bias[element], errors)
                            : AddElement(circuit, element);
    if (!is_real_pair) continue;
    Scalar& pair = scalars_[elements[element]];
    Interval& range = pair.values.range;
    if (node.operation == Operation::kMultiply) range.minimum = std::max(range.minimum, 0.0);
    pair.is_real = true;
    pair.form = {range.GetCenter(), {{elements[element], range.GetRadius() * (1 + 0x1p-40)}}};
  }
  nodes_.push_back(std::move(elements));
}

void ScalarGraph::AddFunctionNode(const Circuit& circuit, size_t site_index,
                                  std::span<const FunctionImage> images) {
  std::vector<ScalarId> elements = nodes_[circuit.nodes.back().operands[0]];
  for (size_t element = 0; element < elements.size() && !budget_.IsExhausted(); ++element) {
    const FunctionImage& image = images[element];
    const bool has_slope = image.residual.GetRadius() < image.values.range.GetRadius();
    const Interval residual = RoundOutward(has_slope ? image.residual : image.values.range);
    const WeightedScalar linear_term{elements[element], image.slope};
    elements[element] =
        AddScalar({.kind = ScalarKind::kFunction,
                   .operands = {{elements[element]}},
                   .site_index = site_index,
                   .values = image.values,
                   .form = CombineForms({&linear_term, has_slope}, residual.GetCenter())},
                  residual.GetRadius());
  }
  nodes_.push_back(std::move(elements));
}

ValueSet ScalarGraph::JoinValues(size_t node_index) const {
  ValueSet hull = GetValues(node_index, 0);
  budget_.Charge(kWorkPerOperand * nodes_[node_index].size());
  for (const ScalarId id : std::span(nodes_[node_index]).subspan(1)) {
    const ValueSet& values = scalars_[id].values;
    hull.range = hull.range.Join(values.range);
    if (hull.lattice == values.lattice) continue;
    hull.lattice = hull.lattice && values.lattice ? JoinLattices(*hull.lattice, *values.lattice)
                                                  : std::nullopt;
  }
  return hull;
}

bool ScalarGraph::IsReal(size_t node_index) const {
  return std::ranges::all_of(nodes_[node_index], [&](ScalarId id) { return scalars_[id].is_real; });
}

}  // namespace keylease::compiler
