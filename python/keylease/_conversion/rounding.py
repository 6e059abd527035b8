"""Bounds the rounding error of a model that computes in float32, for every record in range.

A circuit computes exactly, so this is the distance between the two. The builder lists the model's
steps, and intervals and errors are propagated through them once the input's ranges are known. The
bound holds for any order of a sum's terms.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeAlias

import numpy as np

from keylease._conversion.features import ColumnFeature, Combination, Scaling, is_number
from keylease._conversion.model_input import Element, ModelInput
from keylease._conversion.tree_maximum import bound_tree_sum
from keylease._numbers import Floats
from keylease.values import Node

FLOAT16_ROUNDOFF = 2.0**-11
FLOAT32_ROUNDOFF = 2.0**-24
# The error of a library's elementary function, in unit roundoffs.
_FUNCTION_ERROR = 8
# Beside the sigmoid of this logit, those that underflow in float32 are negligible.
_MIN_NORMALIZED_LOGIT = -60


def get_unit_roundoff(dtype: Any) -> float:
    """Return the relative error of one operation in `dtype`. That of float64 counts as zero."""
    return float(np.finfo(dtype).eps) / 2 if dtype in (np.float16, np.float32) else 0.0


@dataclass(frozen=True)
class Estimate:
    """One number or an array of the circuit's values, and how far the model's differ from them.

    Attributes:
        roundoff: The unit roundoff of the model's dtype for these values.
        record_roundoff: Likewise, if the dtype only follows that of other records than the samples.
    """

    lower: Any
    upper: Any
    error: Any
    roundoff: float = 0
    record_roundoff: float = 0

    def get_magnitude(self) -> Any:
        """Return a bound on the absolute values of the circuit and of the model."""
        return np.maximum(np.abs(self.lower), np.abs(self.upper)) + self.error

    def get_operation_roundoff(self) -> float:
        return max(self.roundoff, self.record_roundoff)


@dataclass(frozen=True)
class ColumnStep:
    """`result` is the input's `element` after the scalings of `feature`, or a spline of those."""

    result: Combination
    feature: ColumnFeature
    element: Element


@dataclass(frozen=True)
class SumStep:
    """`result` is the weighted sum of `operands` plus constants of at most `bias_magnitude`."""

    result: Combination
    operands: Sequence[Combination]
    weights: Sequence[float]
    bias_magnitude: float
    roundoff: float


@dataclass(frozen=True)
class VectorStep:
    """`node` has the `elements`."""

    node: Node
    elements: Sequence[Combination]


@dataclass(frozen=True)
class TreeStep:
    """`node` sums the rows of leaves from `minimums` to `maximums`, in their order.

    Attributes:
        upper: A further bound on each of the sums.
    """

    node: Node
    minimums: Floats
    maximums: Floats
    roundoff: float
    upper: Any = math.inf


@dataclass(frozen=True)
class NormalizationStep:
    """`node` divides the sigmoids of `logits` by their sum."""

    node: Node
    logits: Sequence[Combination]


Step: TypeAlias = ColumnStep | SumStep | VectorStep | TreeStep | NormalizationStep


class RoundingAnalysis:
    """The errors after `steps`, whose input is declared."""

    def __init__(
        self,
        steps: Sequence[Step],
        model_input: ModelInput,
        input_ranges: Mapping[Node, Estimate],
        *,
        min_roundoff: float = 0,
        record_roundoff: float = 0,
    ) -> None:
        """Every step rounds by at least `min_roundoff`, and the records by `record_roundoff`."""
        self._input = model_input
        self._min_roundoff = min_roundoff
        self._record_roundoff = record_roundoff
        self._nodes = dict(input_ranges)
        self._combinations: dict[Combination, Estimate] = {}
        with np.errstate(all="ignore"):
            for step in steps:
                match step:
                    case ColumnStep():
                        self._combinations[step.result] = self._estimate_column(step)
                    case SumStep():
                        self._combinations[step.result] = self._estimate_sum(step)
                    case VectorStep():
                        elements = list(map(self._get_combination, step.elements))
                        self._nodes[step.node] = _stack_estimates(elements)
                    case TreeStep():
                        roundoff = max(step.roundoff, min_roundoff)
                        self._nodes[step.node] = _estimate_trees(step, roundoff)
                    case NormalizationStep():
                        self._nodes[step.node] = self._estimate_normalization(step)

    def get_max_error(self, outputs: Sequence[Node]) -> float:
        """Return the greatest error of any element of `outputs`. It may be infinite."""
        with np.errstate(all="ignore"):
            errors = np.concatenate([self._get_node(node).error for node in outputs])
        return math.inf if np.isnan(errors).any() else float(errors.max())

    def get_range(self, node: Node) -> tuple[float, float]:
        """Return limits of the circuit's values in all elements of `node`."""
        with np.errstate(all="ignore"):
            estimate = self._get_node(node)
        return float(np.min(estimate.lower)), float(np.max(estimate.upper))

    def _get_node(self, node: Node) -> Estimate:
        if node not in self._nodes:
            operands = list(map(self._get_node, node.operands))
            if "constant" in node.fields:
                constant = np.asarray(node.fields["constant"], float)
                roundoff = operands[0].get_operation_roundoff()
                operands.append(Estimate(constant, constant, roundoff * np.abs(constant)))
            self._nodes[node] = _estimate_operation(node, operands)
        return self._nodes[node]

    def _get_combination(self, combination: Combination) -> Estimate:
        """A combination that no step has computed is a constant, or an element of a node."""
        if combination not in self._combinations:
            estimate = Estimate(*self._find_range(combination), 0.0, self._min_roundoff)
            for node, index in combination.weights:
                source = self._get_node(node)
                estimate = replace(
                    source, lower=estimate.lower, upper=estimate.upper, error=source.error[index]
                )
            self._combinations[combination] = estimate
        return self._combinations[combination]

    def _find_range(self, combination: Combination) -> tuple[float, float]:
        lower = upper = combination.bias
        for (node, index), weight in combination.weights.items():
            if weight:
                source = self._get_node(node)
                ends = weight * source.lower[index], weight * source.upper[index]
                lower, upper = lower + min(ends), upper + max(ends)
        return lower, upper

    def _estimate_column(self, step: ColumnStep) -> Estimate:
        feature, element = step.feature, step.element
        result = Estimate(*self._find_range(step.result), 0.0, self._min_roundoff)
        if feature.codes:
            # The codes are the model's own rounded values.
            return result
        cell_range = self._input.get_column_range(element.column)
        constants = [] if element.knots else element.list_constants()
        cells = [*cell_range, *constants]
        cell = Estimate(min(cells), max(cells), 0.0, get_unit_roundoff(feature.cell_dtype))
        # An imputer rounds its values to the dtype of the records.
        is_rounded = any(map(is_number, (feature.missing, *constants)))
        roundoff = max(cell.roundoff, self._record_roundoff * is_rounded)
        estimate = replace(
            cell, error=roundoff * cell.get_magnitude(), record_roundoff=self._record_roundoff
        )
        for scaling in feature.scalings:
            estimate = _estimate_scaling(estimate, scaling)
        if element.knots is None or element.polynomials is None:
            return replace(estimate, roundoff=max(estimate.roundoff, self._min_roundoff))
        derivatives = tuple(tuple(np.polynomial.polynomial.polyder(p)) for p in element.polynomials)
        slope = max(map(abs, replace(element, polynomials=derivatives).list_extremes(*cell_range)))
        error = slope * estimate.error / feature.get_weight_and_bias()[0]
        error += _FUNCTION_ERROR * estimate.get_operation_roundoff() * result.get_magnitude()
        return replace(estimate, lower=result.lower, upper=result.upper, error=error)

    def _estimate_normalization(self, step: NormalizationStep) -> Estimate:
        """This is the softmax of the sigmoids' logarithms, whose slopes are at most 1."""
        quotient = self._get_node(step.node)
        logits = _stack_estimates(list(map(self._get_combination, step.logits)))
        if not (logits.lower - logits.error).max() >= _MIN_NORMALIZED_LOGIT:
            return quotient
        roundoff = quotient.get_operation_roundoff()
        error = _ESTIMATORS["softmax"](step.node, roundoff, logits)[2]
        return replace(
            quotient,
            lower=np.fmax(quotient.lower, 0),
            upper=np.fmin(quotient.upper, 1),
            error=np.fmin(quotient.error, error),
        )

    def _estimate_sum(self, step: SumStep) -> Estimate:
        error = product_sum = 0.0
        roundoff = max(step.roundoff, self._min_roundoff)
        # Each term's greatest positive and negative magnitude.
        terms = [(step.bias_magnitude, step.bias_magnitude)] if step.bias_magnitude else []
        operands = list(map(self._get_combination, step.operands))
        for operand in operands:
            roundoff = max(roundoff, operand.roundoff)
        for operand, weight in zip(operands, step.weights, strict=True):
            if not weight:
                continue
            term_error = abs(weight) * operand.error
            ends = weight * operand.lower, weight * operand.upper
            positive, negative = max(0, *ends) + term_error, term_error - min(0, *ends)
            error += term_error
            terms.append((positive, negative))
            if abs(weight) != 1 or operand.roundoff < roundoff:
                product_sum += max(positive, negative)
        if roundoff and terms:
            # A product rounds its weight and its result.
            error += 2 * roundoff * (product_sum + step.bias_magnitude)
            # In any order of additions, the k-th smallest partial sum has at most k + 1 terms.
            partial_sums = np.sort(terms, axis=0)[::-1].cumsum(axis=0).max(axis=1)[1:]
            partial_sums *= (1 + roundoff) ** (len(terms) + 1)
            error += _bound_rounding(partial_sums, roundoff).sum()
        return Estimate(*self._find_range(step.result), error, roundoff)


def tighten_tree_range(step: Step) -> Step:
    """Return `step` with a tighter range, if it is a sum of trees."""
    if not isinstance(step, TreeStep):
        return step
    fields: Any = step.node.fields
    sums = [bound_tree_sum(fields["trees"], output) for output in range(step.node.length)]
    return replace(step, upper=np.add(sums, fields["bias"]))


def _bound_rounding(magnitude: Any, roundoff: float) -> Any:
    """Return half the spacing of the numbers of at most `magnitude`."""
    return (
        roundoff * np.exp2(np.floor(np.log2(magnitude))) if roundoff else np.zeros_like(magnitude)
    )


def _stack_estimates(elements: Sequence[Estimate]) -> Estimate:
    lower, upper, error = np.array([(item.lower, item.upper, item.error) for item in elements]).T
    return Estimate(
        lower,
        upper,
        error,
        roundoff=max(item.roundoff for item in elements),
        record_roundoff=max(item.record_roundoff for item in elements),
    )


def _estimate_scaling(operand: Estimate, scaling: Scaling) -> Estimate:
    own_roundoff = get_unit_roundoff(scaling.dtype)
    roundoff = max(own_roundoff, operand.record_roundoff)
    result = replace(operand, roundoff=max(own_roundoff, operand.roundoff))
    if own_roundoff > operand.roundoff:
        result = replace(result, error=result.error + roundoff * result.get_magnitude())
    weight = scaling.get_weight_and_bias()[0]
    for factor, term in ((1, -scaling.shift), (weight, 0), (1, scaling.offset)):
        if (factor, term) != (1, 0):
            lower, upper = factor * result.lower + term, factor * result.upper + term
            result = replace(result, lower=lower, upper=upper, error=factor * result.error)
            # A division and a multiplication each round their constant and their result.
            rounded = abs(term) + (1 if factor == 1 else 4) * result.get_magnitude()
            result = replace(result, error=result.error + roundoff * rounded)
    return result


def _estimate_trees(step: TreeStep, roundoff: float) -> Estimate:
    positive_sums = np.maximum(step.maximums, 0).cumsum(axis=0)
    negative_sums = np.maximum(-step.minimums, 0).cumsum(axis=0)
    partial_sums = np.maximum(positive_sums, negative_sums) * (1 + roundoff) ** len(positive_sums)
    is_added = (step.minimums != 0) | (step.maximums != 0)
    error = (is_added * _bound_rounding(partial_sums, roundoff)).sum(axis=0)
    upper = np.minimum(step.maximums.sum(axis=0), step.upper)
    return Estimate(step.minimums.sum(axis=0), upper, error, roundoff)


def _estimate_operation(node: Node, operands: Sequence[Estimate]) -> Estimate:
    roundoff = max(operand.get_operation_roundoff() for operand in operands)
    estimate = _ESTIMATORS.get(node.operation, _estimate_unknown)(node, roundoff, *operands)
    lower, upper, error = (np.broadcast_to(array, node.length) for array in estimate)
    is_exact = not roundoff and not any(np.any(operand.error) for operand in operands)
    return Estimate(
        lower,
        upper,
        np.zeros(node.length) if is_exact else error,
        max(operand.roundoff for operand in operands),
        max(operand.record_roundoff for operand in operands),
    )


# The lower ends, the upper ends and the errors of a node's elements.
_Bounds: TypeAlias = tuple[Any, Any, Any]


def _add_rounding(lower: Any, upper: Any, error: Any, roundoff: float) -> _Bounds:
    return lower, upper, error + roundoff * Estimate(lower, upper, error).get_magnitude()


def _estimate_unknown(_node: Node, _roundoff: float, *_operands: Estimate) -> _Bounds:
    return -math.inf, math.inf, math.inf


def _estimate_product(node: Node, roundoff: float, a: Estimate, b: Estimate) -> _Bounds:
    corners = np.array(
        np.broadcast_arrays(*(x * y for x in (a.lower, a.upper) for y in (b.lower, b.upper)))
    )
    is_square = node.operation == "multiply" and a is b
    lower = np.maximum(corners.min(axis=0), 0 if is_square else -math.inf)
    error = a.get_magnitude() * b.error + b.get_magnitude() * a.error
    return _add_rounding(lower, corners.max(axis=0), error, roundoff)


def _estimate_power(exponent: float, roundoff: float, a: Estimate) -> _Bounds:
    distance = np.maximum(np.maximum(a.lower, -a.upper) - a.error, 0)
    slope = abs(exponent) * (a.get_magnitude() if exponent >= 1 else distance) ** (exponent - 1)
    error = slope * a.error
    if 0 < exponent < 1:
        error = np.fmin(error, a.error**exponent)
    values = np.array([a.lower, a.upper, np.clip(0, a.lower, a.upper)]) ** exponent
    return _add_rounding(values.min(axis=0), values.max(axis=0), error, _FUNCTION_ERROR * roundoff)


def _estimate_quotient(node: Node, roundoff: float, a: Estimate, b: Estimate) -> _Bounds:
    return _estimate_product(node, roundoff, a, Estimate(*_estimate_power(-1, 0, b)))


def _estimate_polynomial(node: Node, roundoff: float, a: Estimate) -> _Bounds:
    coefficients: Any = node.fields["coefficients"]
    if coefficients[-1] != 1 or any(coefficients[:-1]):
        return _estimate_unknown(node, roundoff)
    return _estimate_power(len(coefficients) - 1, roundoff, a)


def _estimate_affine(node: Node, roundoff: float, a: Estimate) -> _Bounds:
    """Within a function's formula, such a node only repeats an element."""
    entries: Any = node.fields.get("entries", ())
    if "bias" in node.fields or [entry[::2] for entry in entries] != [
        [row, 1] for row in range(node.length)
    ]:
        return _estimate_unknown(node, roundoff)
    indexes = [column for _, column, _ in entries]
    return a.lower[indexes], a.upper[indexes], a.error[indexes]


def _estimate_interpolation(node: Node, roundoff: float, a: Estimate) -> _Bounds:
    knots, values = (np.array(node.fields[name], float) for name in ("knots", "values"))
    distance = a.error.max()
    # The function of an isotonic calibration changes most within `distance` beside a knot.
    changes = [np.interp(knots + step, knots, values) - values for step in (-distance, distance)]
    return _add_rounding(
        values.min(), values.max(), np.abs(changes).max(), _FUNCTION_ERROR * roundoff
    )


def _make_increasing_estimator(
    function: Callable[[Any], Any], steepest_point: float, min_magnitude: float
) -> Callable[..., _Bounds]:
    """`function` is convex before `steepest_point`, and symmetric or concave after it."""

    def estimate(_node: Node, roundoff: float, a: Estimate) -> _Bounds:
        start = np.clip(steepest_point - a.error / 2, a.lower - a.error, a.upper)
        error = function(start + a.error) - function(start)
        lower, upper = function(a.lower), function(a.upper)
        magnitude = np.maximum(Estimate(lower, upper, error).get_magnitude(), min_magnitude)
        return lower, upper, error + _FUNCTION_ERROR * roundoff * magnitude

    return estimate


def _make_extremum_estimator(function: Callable[[Any, Any], Any]) -> Callable[..., _Bounds]:
    return lambda _node, _roundoff, a, b: (
        function(a.lower, b.lower),
        function(a.upper, b.upper),
        np.maximum(a.error, b.error),
    )


# Each takes the node, the unit roundoff and the operands.
_ESTIMATORS: dict[str, Callable[..., _Bounds]] = {
    "abs": lambda _node, _roundoff, a: (0, a.get_magnitude(), a.error),
    "add": lambda _node, roundoff, a, b: _add_rounding(
        a.lower + b.lower, a.upper + b.upper, a.error + b.error, roundoff
    ),
    "affine": _estimate_affine,
    "divide": _estimate_quotient,
    "erf": _make_increasing_estimator(np.vectorize(math.erf), 0, 1),
    "exp": _make_increasing_estimator(np.exp, math.inf, 0),
    "interpolate": _estimate_interpolation,
    "inverse": lambda _node, roundoff, a: _estimate_power(-1, roundoff, a),
    "log": _make_increasing_estimator(np.log, -math.inf, 1),
    "maximum": _make_extremum_estimator(np.maximum),
    "minimum": _make_extremum_estimator(np.minimum),
    "multiply": _estimate_product,
    "polynomial": _estimate_polynomial,
    "power": lambda node, roundoff, a: _estimate_power(node.fields["exponent"], roundoff, a),
    "relu": lambda _node, _roundoff, a: (
        np.maximum(a.lower, 0),
        np.maximum(a.upper, 0),
        np.clip(a.upper + a.error, 0, a.error),
    ),
    "sigmoid": _make_increasing_estimator(lambda x: (1 + np.tanh(x / 2)) / 2, 0, 1),
    # The rows of its Jacobian have absolute sums of at most 1/2.
    "softmax": lambda node, roundoff, a: (
        0,
        1,
        a.error.max() / 2 + (_FUNCTION_ERROR + node.length) * roundoff,
    ),
    "sqrt": lambda _node, roundoff, a: _estimate_power(0.5, roundoff, a),
    "subtract": lambda _node, roundoff, a, b: _add_rounding(
        a.lower - b.upper, a.upper - b.lower, a.error + b.error, roundoff
    ),
    "sum": lambda _node, roundoff, a: (
        a.lower.sum(),
        a.upper.sum(),
        a.error.sum() + len(a.error) * roundoff * a.get_magnitude().sum(),
    ),
    "tanh": _make_increasing_estimator(np.tanh, 0, 1),
    "weighted_median": lambda _node, _roundoff, a: (a.lower.min(), a.upper.max(), a.error.max()),
}
