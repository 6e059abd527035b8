"""Builds a circuit from features. Consecutive linear steps fold into one matrix product."""

import functools
import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from keylease._conversion.columns import Columns
from keylease._conversion.features import ColumnFeature, Combination, Feature, Scaling, is_number
from keylease._conversion.model_input import Element, ModelInput
from keylease.circuit import Circuit, LinkOwner, sort_topologically
from keylease.errors import InvalidCircuitError
from keylease.functions import sigmoid, softmax
from keylease.values import Node, Value

Features = Sequence[Feature]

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

    def read_element(self, element: Element) -> Combination:
        return Combination({(self._input_node, self.input.add_element(element)): 1})

    def read_trees(self, trees: list[dict[str, Any]], bias: list[float]) -> list[Combination]:
        """Return the outputs of a tree ensemble whose features are provisional element indexes."""
        self._tree_features += [tree["features"] for tree in trees]
        node = Node("tree_ensemble", (self._input_node,), len(bias), {"bias": bias, "trees": trees})
        return [Combination({(node, index): 1}) for index in range(node.length)]

    def read_features(self, features: Features) -> None:
        """Add the input elements that `features` need."""
        for feature in features:
            self._linearize(feature)

    def combine(
        self, features: Iterable[Feature], weights: Iterable[float], bias: float = 0
    ) -> Combination:
        """Return `bias` plus the weighted sum of `features`."""
        sums: dict[tuple[Node, int], float] = {}
        bias = float(bias)
        for feature, weight in zip(features, map(float, weights), strict=True):
            combination = self._linearize(feature)
            bias += weight * combination.bias
            for term, factor in combination.weights.items() if weight else ():
                sums[term] = sums.get(term, 0) + weight * factor
        return Combination(sums, bias)

    def apply_affine(self, features: Features, weights: Any, bias: Any = 0) -> list[Combination]:
        matrix = np.atleast_2d(weights.toarray() if hasattr(weights, "toarray") else weights)
        offsets = np.broadcast_to(np.ravel(bias), len(matrix))
        return [self.combine(features, *row) for row in zip(matrix, offsets, strict=True)]

    def scale(self, feature: Feature, scaling: Scaling) -> Feature:
        weight, bias = scaling.get_weight_and_bias()
        if isinstance(feature, ColumnFeature) and (weight > 0 or feature.codes):
            return feature.scale(scaling)
        if scaling.is_truncated:
            raise InvalidCircuitError(_TRUNCATION_REFUSAL)
        return self.combine([feature], [weight], bias)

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
        return self.apply(operator.truediv, weights, [total])

    def encrypt(self, features: Features) -> Value:
        """Return one encrypted vector of `features`."""
        key = tuple(features)
        if key not in self._values:
            self._values[key] = self._emit_affine_map(list(map(self._linearize, features)))
        return self._values[key]

    def encrypt_output(self, features: Features, link: LinkOwner) -> Value:
        """As `encrypt`, but the probabilities of two classes end in a link for the client."""
        logits = [_find_logit(feature) for feature in features]
        if link == "server" or len(features) == 1 or None in logits:
            return self.encrypt(features)
        return sigmoid(self.encrypt([logit for logit in logits if logit is not None]))

    def build(
        self, name: str, outputs: Mapping[str, Value], max_error: float, link: LinkOwner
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
        for entry in self._input_entries:
            entry[1] = final_indexes[entry[1]]
        for features in self._tree_features:
            features[:] = [final_indexes[index] for index in features]
        return Circuit.from_outputs(name, outputs, max_error=max_error, link=link)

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
            element = self.read_element(_describe_element(feature, weight, bias))
            self._combinations[feature] = self.combine([element], [weight], bias)
        return self._combinations[feature]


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


def remove_link(probabilities: Value) -> Value:
    """Return the argument of the sigmoid or softmax that gives `probabilities`."""
    if probabilities.node.operation not in ("sigmoid", "softmax"):
        raise InvalidCircuitError("logits=True, but the model ends in no sigmoid or softmax")
    return Value(probabilities.node.operands[0])
