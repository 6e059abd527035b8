"""Builds a circuit from features. Consecutive linear steps fold into one matrix product."""

import functools
import math
import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from keylease._conversion.columns import Columns
from keylease._conversion.features import ColumnFeature, Combination, Feature, Scaling, is_number
from keylease._conversion.model_input import Element, ModelInput
from keylease._conversion.rounding import (
    ColumnStep,
    Estimate,
    NormalizationStep,
    RoundingAnalysis,
    Step,
    SumStep,
    TreeStep,
    VectorStep,
    get_unit_roundoff,
    tighten_tree_range,
)
from keylease._numbers import Floats
from keylease.circuit import DEFAULT_MAX_ERROR, Circuit, LinkOwner
from keylease.errors import InvalidCircuitError
from keylease.functions import sigmoid, softmax
from keylease.values import Node, Value, sort_topologically

Features = Sequence[Feature]
LINK_OPERATIONS = ("exp", "sigmoid", "softmax")
_LINEAR_OPERATIONS = ("add", "affine", "input", "tree_ensemble")
# A smaller excess of the compiler's range over the true one costs few bits, and gets no clamp.
_MIN_EXPONENT_EXCESS = 8

_TRUNCATION_REFUSAL = (
    "cannot convert the truncation of an integer Cast or Div, unless it is an increasing function "
    "of one column that only encoders and trees read"
)


class CircuitBuilder:
    """Turns features into encrypted values and back. `build` ends its use."""

    def __init__(self, columns: Columns) -> None:
        self.input = ModelInput(columns)
        # The steps that got dense records, and that may have been fitted on a sparse matrix whose
        # zeros they treat otherwise.
        self.zero_sensitive_steps: list[Any] = []
        # For each of those steps, the indexes of the columns that it reads.
        self.zero_sensitive_columns: list[set[int]] = []
        # The unit roundoff of a model that computes in float32 whatever its records are.
        self.min_roundoff = 0.0
        # Whether the model is a multilayer perceptron or an ONNX graph, or includes one.
        self.may_have_hidden_layers = False
        self._steps: list[Step] = []
        self._outputs: list[Node] = []
        self._input_range = Estimate(0, 0, 0)
        self._input_node = Node("input", (), 0)
        # The matrix entries whose column is an element's provisional index.
        self._input_entries: list[list[Any]] = []
        # Likewise, the "features" of each tree.
        self._tree_features: list[list[int]] = []
        self._combinations: dict[ColumnFeature, Combination] = {}
        self._values: dict[tuple[Feature, ...], Value] = {}
        self._relu_arguments: dict[Node, Features] = {}

    def list_columns(self) -> list[ColumnFeature]:
        return list(map(ColumnFeature, range(self.input.columns.count)))

    def read_element(
        self, element: Element, feature: ColumnFeature, weight: float = 1, bias: float = 0
    ) -> Combination:
        """Return `weight * element + bias`, which the model computes from `feature`."""
        result = Combination({(self._input_node, self.input.add_element(element)): weight}, bias)
        self._steps.append(ColumnStep(result, feature, element))
        return result

    def read_trees(
        self,
        trees: list[dict[str, Any]],
        bias: list[float],
        leaf_ranges: Floats,
        roundoff: float,
    ) -> list[Combination]:
        """Return the outputs of a tree ensemble whose features are provisional element indexes.

        `leaf_ranges` has the least and the greatest leaves of each term of the model's sum.
        """
        self._tree_features += [tree["features"] for tree in trees]
        node = Node("tree_ensemble", (self._input_node,), len(bias), {"bias": bias, "trees": trees})
        self._steps.append(TreeStep(node, leaf_ranges[:, 0], leaf_ranges[:, 1], roundoff))
        return [Combination({(node, index): 1}) for index in range(node.length)]

    def read_features(self, features: Features) -> None:
        """Add the input elements that `features` need."""
        for feature in features:
            self._linearize(feature)

    def combine(
        self,
        features: Iterable[Feature],
        weights: Iterable[float],
        bias: float = 0,
        *,
        dtype: Any = np.float64,
        bias_magnitude: float | None = None,
    ) -> Combination:
        """Return `bias` plus the weighted sum of `features`.

        The model rounds the sum to `dtype`, or to a narrower one of the features. If it has
        several constants in place of `bias`, their absolute values sum to `bias_magnitude`.
        """
        sums: dict[tuple[Node, int], float] = {}
        operands, numbers = list(map(self._linearize, features)), list(map(float, weights))
        total_bias = float(bias)
        for combination, weight in zip(operands, numbers, strict=True):
            total_bias += weight * combination.bias
            for term, factor in combination.weights.items() if weight else ():
                sums[term] = sums.get(term, 0) + weight * factor
        result = Combination(sums, total_bias)
        magnitude = abs(float(bias)) if bias_magnitude is None else bias_magnitude
        self._steps.append(SumStep(result, operands, numbers, magnitude, get_unit_roundoff(dtype)))
        return result

    def apply_affine(self, features: Features, weights: Any, bias: Any = 0) -> list[Combination]:
        matrix = np.atleast_2d(weights.toarray() if hasattr(weights, "toarray") else weights)
        offsets = np.broadcast_to(np.ravel(bias), len(matrix))
        rows = zip(matrix, offsets, strict=True)
        return [self.combine(features, *row, dtype=matrix.dtype) for row in rows]

    def scale(self, feature: Feature, scaling: Scaling) -> Feature:
        weight, bias = scaling.get_weight_and_bias()
        if isinstance(feature, ColumnFeature) and (weight > 0 or feature.codes):
            return feature.scale(scaling)
        if scaling.is_truncated:
            raise InvalidCircuitError(_TRUNCATION_REFUSAL)
        magnitude = abs(scaling.shift * weight) + abs(scaling.offset)
        return self.combine(
            [feature], [weight], bias, dtype=scaling.dtype, bias_magnitude=magnitude
        )

    def apply(self, function: Callable[..., Value], *operands: Features) -> list[Combination]:
        """Return the elements of `function`'s result, which is computed under encryption."""
        node = function(*map(self.encrypt, operands)).node
        if node.operation == "relu" and node.operands[0] is self.encrypt(operands[0]).node:
            self._relu_arguments[node] = operands[0]
        return [Combination({(node, index): 1}) for index in range(node.length)]

    def find_relu_arguments(self, features: Features) -> list[Feature] | None:
        """Return the features whose ReLUs `features` are, if all are."""
        arguments = []
        for feature in features:
            if not isinstance(feature, Combination) or len(feature.weights) != 1 or feature.bias:
                return None
            (((node, index), weight),) = feature.weights.items()
            if weight != 1 or node not in self._relu_arguments:
                return None
            arguments.append(self._relu_arguments[node][index])
        return arguments

    def apply_softmax(self, logits: Features) -> list[Combination]:
        if len(logits) != 2:
            return self.apply(softmax, logits)
        return self.add_complement(*self.apply(sigmoid, [self.combine(logits, [-1, 1])]))

    def add_complement(self, probability: Feature) -> list[Combination]:
        """Return the probabilities of two classes, from that of the second."""
        return self.apply_affine([probability], [[-1], [1]], [1, 0])

    def normalize(self, weights: Features) -> Features:
        """Divide positive `weights` by their sum."""
        total = self.combine(weights, [1] * len(weights))
        nodes = {node for (node, _), weight in total.weights.items() if weight}
        is_softmax = [node.operation for node in nodes] == ["softmax"]
        if (is_softmax and self.encrypt(weights).node in nodes) or (not nodes and total.bias == 1):
            return weights
        quotients = self.apply(operator.truediv, weights, [total])
        logits = [logit for logit in map(_find_logit, weights) if logit is not None]
        # Neither a complement nor ONNX Runtime's approximate sigmoid has a small relative error.
        is_accurate = not self.min_roundoff and all(1 in item.weights.values() for item in logits)
        if is_accurate and len(logits) == len(weights):
            ((node, _),) = quotients[0].weights
            self._steps.append(NormalizationStep(node, logits))
        return quotients

    def encrypt(self, features: Features) -> Value:
        """Return one encrypted vector of `features`."""
        key = tuple(features)
        if key not in self._values:
            combinations = list(map(self._linearize, features))
            self._values[key] = self._emit_affine_map(combinations)
            self._steps.append(VectorStep(self._values[key].node, combinations))
        return self._values[key]

    def encrypt_output(self, features: Features, link: LinkOwner) -> Value:
        """As `encrypt`, but the probabilities of two classes end in a link for the client."""
        logits = [_find_logit(feature) for feature in features]
        if link == "server" or len(features) == 1 or None in logits:
            return self.encrypt(features)
        return sigmoid(self.encrypt([logit for logit in logits if logit is not None]))

    def build(
        self, name: str, outputs: Mapping[str, Value], max_error: float | None, link: LinkOwner
    ) -> Circuit:
        """Return the circuit, which is yet to be compared with the model."""
        fields, final_indexes = self.input.declare()
        if not final_indexes:
            raise InvalidCircuitError("the model is a constant: it reads no column")
        for node in sort_topologically(output.node for output in outputs.values()):
            if any(operand.operation == "weighted_median" for operand in node.operands):
                raise InvalidCircuitError(
                    "cannot convert a step after an AdaBoostRegressor whose trees are too large to "
                    "merge, because the client takes their median; lower n_estimators, max_depth "
                    "or the feature count, or use gradient boosting"
                )
        self._input_node.fields.update(fields)
        while self._input_node.fields["name"] in outputs:
            self._input_node.fields["name"] = f"{self._input_node.fields['name']}_input"
        for entry in self._input_entries:
            entry[1] = final_indexes[entry[1]]
        for features in self._tree_features:
            features[:] = [final_indexes[index] for index in features]
        indexes = [final_indexes[index] for index in range(len(final_indexes))]
        lower, upper = (np.array(fields[end], float)[indexes] for end in ("min", "max"))
        self._input_range = Estimate(lower, upper, np.zeros(len(indexes)))
        self._outputs = [output.node for output in outputs.values()]
        if self.has_operation("exp"):
            loose_steps, self._steps = self._steps, list(map(tighten_tree_range, self._steps))
            if link == "client" and any(isinstance(step, TreeStep) for step in self._steps):
                analyses = self._analyze_rounding(loose_steps), self._analyze_rounding(self._steps)
                outputs = {
                    name: Value(_limit_exponent(output.node, *analyses))
                    for name, output in outputs.items()
                }
        max_error = DEFAULT_MAX_ERROR if max_error is None else max_error
        return Circuit.from_outputs(name, outputs, max_error=max_error, link=link)

    def bound_rounding_error(self, record_roundoff: float = 0) -> float:
        """Return how far the model's rounding can move an output of the built circuit.

        With `record_roundoff`, the model gets records of that precision instead of the samples'.
        """
        return self._analyze_rounding(self._steps, record_roundoff).get_max_error(self._outputs)

    def requires_rounding_bound(self) -> bool:
        """Return False if the built circuit has hidden layers, and no link of unlimited slope.

        Intervals overestimate a network's error by orders of magnitude with each layer.
        """
        if self.has_operation("interpolate") or any(map(_ends_in_exponential, self._outputs)):
            return True
        if any(map(_has_exponential_term, self._outputs)):
            return True
        return not (self.may_have_hidden_layers and _has_hidden_layer(self._outputs))

    def has_operation(self, operation: str) -> bool:
        """Return whether the built circuit has a node of `operation`."""
        return any(node.operation == operation for node in sort_topologically(self._outputs))

    def _analyze_rounding(
        self, steps: Sequence[Step], record_roundoff: float = 0
    ) -> RoundingAnalysis:
        return RoundingAnalysis(
            steps,
            self.input,
            {self._input_node: self._input_range},
            min_roundoff=self.min_roundoff,
            record_roundoff=record_roundoff,
        )

    def _emit_affine_map(self, combinations: Sequence[Combination]) -> Value:
        bias = [combination.bias for combination in combinations]
        entries: dict[Node, list[list[Any]]] = {}
        for row, combination in enumerate(combinations):
            for (node, column), weight in combination.weights.items():
                if weight:
                    entries.setdefault(node, []).append([row, column, weight])
        self._input_entries += entries.get(self._input_node, [])
        terms: list[Value] = []
        for node, node_entries in (entries or {self._input_node: []}).items():
            fields: dict[str, object] = {"row_count": len(bias), "entries": node_entries}
            if not terms and any(bias):
                fields["bias"] = bias
            is_identity = (
                node.length == len(bias)
                and "bias" not in fields
                and node_entries == [[index, index, 1] for index in range(len(bias))]
            )
            terms.append(Value(node if is_identity else Node("affine", (node,), len(bias), fields)))
        return functools.reduce(operator.add, terms)

    def _linearize(self, feature: Feature) -> Combination:
        if isinstance(feature, Combination):
            return feature
        if feature not in self._combinations:
            weight, bias = feature.get_weight_and_bias()
            element = _describe_element(feature, weight, bias)
            self._combinations[feature] = self.read_element(element, feature, weight, bias)
        return self._combinations[feature]


def _limit_exponent(node: Node, loose: RoundingAnalysis, tight: RoundingAnalysis) -> Node:
    """Return the output `node`, with the range of its final exponential's argument in its link.

    The compiler has only the `loose` range, the sum of each tree's greatest leaf, and needs the
    precision for the slope there. A clamp at the `tight` range changes no value.
    """
    if not _ends_in_exponential(node):
        return node
    (operand,) = node.operands
    if node.operation != "exp":
        return replace(node, operands=(_limit_exponent(operand, loose, tight),))
    lower, upper = tight.get_range(operand)
    if (
        not math.isfinite(upper - lower)
        or loose.get_range(operand)[1] - upper < _MIN_EXPONENT_EXCESS
    ):
        return node
    ends = [math.floor(lower) - 1, math.ceil(upper + 0.5)]
    clamped = Node("interpolate", (operand,), operand.length, {"knots": ends, "values": ends})
    return replace(node, operands=(clamped,))


def _ends_in_exponential(node: Node) -> bool:
    """Return whether only elementwise steps with constants follow an exponential, as in `expm1`."""
    while "constant" in node.fields or _is_elementwise_affine(node):
        node = node.operands[0]
    return node.operation == "exp"


def _has_exponential_term(output: Node) -> bool:
    """Return whether a scalar exponential reaches `output` by linear steps, as in an ensemble."""
    reached = {output}
    for node in reversed(list(sort_topologically([output]))):
        if node in reached and (node.operation in _LINEAR_OPERATIONS or "constant" in node.fields):
            reached.update(node.operands)
    return any(node.operation == "exp" and node.length == 1 for node in reached)


def _is_elementwise_affine(node: Node) -> bool:
    entries: Any = node.fields.get("entries", ())
    return node.operation == "affine" and len(entries) <= node.length


def _has_hidden_layer(outputs: Sequence[Node]) -> bool:
    """Return whether a nonlinear function of a vector precedes the last step of `outputs`."""
    return any(
        node.length > 1 and node.operation not in _LINEAR_OPERATIONS and node not in outputs
        for node in sort_topologically(outputs)
    )


def _find_logit(feature: Feature) -> Combination | None:
    """Return z if `feature` is sigmoid(z), or 1 - sigmoid(-z)."""
    if not isinstance(feature, Combination) or len(feature.weights) != 1:
        return None
    (((node, index), weight),) = feature.weights.items()
    if node.operation != "sigmoid" or (weight, feature.bias) not in ((1, 0), (-1, 1)):
        return None
    return Combination({(node.operands[0], index): weight})


def _describe_element(feature: ColumnFeature, weight: float, bias: float) -> Element:
    """Return the element e for which the feature is `weight * e + bias`."""
    column = feature.column_index
    if feature.has_text():
        raise InvalidCircuitError(f"column {column} has text, but no encoder")
    if any(scaling.is_truncated for scaling in feature.scalings):
        raise InvalidCircuitError(_TRUNCATION_REFUSAL)
    values = [value for *_, value in feature.intervals] + list((feature.codes or {}).values())
    if not all(map(is_number, values)):
        raise InvalidCircuitError(f"a marker or category of column {column} has no numeric value")

    def invert_scalings(value: Any) -> float | None:
        return (value - bias) / weight if is_number(value) else None

    return Element(
        column,
        missing=invert_scalings(feature.missing),
        null=invert_scalings(feature.null),
        intervals=tuple((*item[:2], invert_scalings(item[2])) for item in feature.intervals)
        or None,
        categories=tuple(feature.codes) if feature.codes else None,
        codes=tuple(feature.codes.values()) if feature.codes else None,
        unknown=invert_scalings(feature.unknown),
    )


def remove_link(outputs: Value) -> Value:
    """Return the argument of the sigmoid, softmax or exponential that gives `outputs`."""
    if outputs.node.operation not in LINK_OPERATIONS:
        raise InvalidCircuitError(
            "logits=True, but the model ends in no sigmoid or softmax, and in no exponential"
        )
    return Value(outputs.node.operands[0])
