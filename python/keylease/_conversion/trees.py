"""Decision trees, and their translation to a `tree_ensemble` node."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeAlias

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import (
    TO_FLOAT32,
    ColumnFeature,
    Combination,
    Scaling,
    get_column_feature,
    is_number,
)
from keylease._conversion.tree_ranks import Condition, RankedCondition, rank_feature
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError

# The limit of a circuit.
MAX_SPLIT_COUNT = 2**18


@dataclass(frozen=True, eq=False)
class Split:
    """An inner node of a tree."""

    feature_index: int
    condition: Condition
    left: "Tree"
    right: "Tree"


# A leaf has one number per output.
Tree: TypeAlias = Split | Floats
# By feature index: the provisional index of its element, and its conditions on that element.
_RankedFeatures: TypeAlias = dict[int, tuple[int, dict[Condition, RankedCondition]]]


def make_threshold_split(
    feature_index: int, threshold: float, is_missing_left: bool, left: Tree, right: Tree
) -> Split:
    """Return the split that sends features of at most `threshold` left."""
    condition = Condition(((-math.inf, float(threshold)),), bool(is_missing_left))
    return Split(int(feature_index), condition, left, right)


def make_category_split(
    feature_index: int, categories: Floats, is_missing_left: bool, left: Tree, right: Tree
) -> Split:
    """Return the split that sends `categories` left."""
    intervals = tuple((category, category) for category in np.unique(categories).tolist())
    return Split(int(feature_index), Condition(intervals, bool(is_missing_left)), left, right)


def sum_trees(
    builder: CircuitBuilder,
    trees: Sequence[Tree],
    features: Features,
    *,
    accepts_missing: bool,
    model_name: str,
    roundoff: float = 0,
) -> list[Combination]:
    """Return, for each output, the sum over `trees` of the leaf that a record reaches.

    The model adds the leaves in the order of `trees`, with the unit `roundoff`.
    """
    ranked: _RankedFeatures = {}
    for index, conditions in group_conditions(trees).items():
        feature = get_column_feature(features[index], model_name)
        if feature.has_text():
            raise InvalidCircuitError(f"column {feature.column_index} has text, but no encoder")
        if feature.column_index not in builder.input.null_columns | builder.input.object_columns:
            feature = replace(feature, null=None)
        if _depends_on_dtype(feature, conditions):
            builder.input.note_precision(feature)
        element, ranked_conditions = rank_feature(feature, conditions, accepts_missing)
        ranked[index] = builder.input.add_element(element), ranked_conditions
    leaves = [tree for tree in trees if not isinstance(tree, Split)]
    bias = np.sum([np.zeros_like(_find_first_leaf(trees[0])), *leaves], axis=0).tolist()
    descriptions = [_describe_tree(tree, ranked) for tree in trees if isinstance(tree, Split)]
    if not descriptions:
        return [Combination({}, value) for value in bias]
    return builder.read_trees(
        descriptions, bias, np.array(list(map(_find_leaf_range, trees))), roundoff
    )


def group_conditions(trees: Sequence[Tree]) -> dict[int, list[Condition]]:
    """Return the distinct conditions of `trees` by the index of their feature."""
    conditions: dict[int, dict[Condition, None]] = {}
    for split in _list_splits(trees):
        conditions.setdefault(split.feature_index, {})[split.condition] = None
    return {index: list(group) for index, group in conditions.items()}


def _list_splits(trees: Sequence[Tree]) -> Iterator[Split]:
    stack = list(trees)[::-1]
    while stack:
        tree = stack.pop()
        if isinstance(tree, Split):
            yield tree
            stack += [tree.right, tree.left]


def _find_leaf_range(tree: Tree) -> tuple[Floats, Floats]:
    children = [child for split in _list_splits([tree]) for child in (split.left, split.right)]
    leaves = np.array([leaf for leaf in children or [tree] if not isinstance(leaf, Split)])
    return leaves.min(axis=0), leaves.max(axis=0)


def _find_first_leaf(tree: Tree) -> Floats:
    while isinstance(tree, Split):
        tree = tree.left
    return tree


def _depends_on_dtype(feature: ColumnFeature, conditions: list[Condition]) -> bool:
    """Return whether `conditions` see the rounding of a cell or an imputed value to its dtype."""
    if feature.codes:
        return False
    if feature.cell_dtype is not np.float64:
        return feature.scalings[:1] != (Scaling(dtype=feature.cell_dtype),)
    constants = (feature.missing, feature.null, *(value for _, _, value in feature.intervals))
    return any(
        condition.is_left(value) != condition.is_left(rounded)
        for value in np.array(list(filter(is_number, constants)), np.float64).tolist()
        if (rounded := float(TO_FLOAT32.apply(value))) != value
        for condition in conditions
    )


def _describe_tree(root: Split, ranked: _RankedFeatures) -> dict[str, Any]:
    """Return the JSON of a tree, without the splits that send every record one way."""
    fields: dict[str, Any] = {"features": [], "thresholds": [], "left": [], "right": []}
    leaves: list[Floats] = []

    def add_node(tree: Tree) -> int:
        if not isinstance(tree, Split):
            leaves.append(tree)
            return -len(leaves)
        element_index, conditions = ranked[tree.feature_index]
        is_first_left, thresholds = conditions[tree.condition]
        first, second = (tree.left, tree.right) if is_first_left else (tree.right, tree.left)
        if not thresholds:
            return add_node(first)
        index = len(fields["features"])
        fields["features"].append(element_index)
        fields["thresholds"].append(thresholds[0] if len(thresholds) == 1 else thresholds)
        fields["left"].append(0)
        fields["right"].append(0)
        fields["left"][index] = add_node(first)
        fields["right"][index] = add_node(second)
        return index

    add_node(root)
    values = np.array(leaves, np.float64)
    outputs = np.flatnonzero(values.any(axis=0)).tolist()
    if len(outputs) > 1:
        return fields | {"leaves": values.tolist()}
    output = outputs[0] if outputs else 0
    return fields | {"leaves": values[:, output].tolist(), "output": output}
