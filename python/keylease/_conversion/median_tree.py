"""Merges regression trees into one tree that predicts their weighted median.

A worker cannot compare a sum of real weights with half of their total, because no gap separates
the two. The median is constant between the trees' thresholds, so it is computed here instead.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from keylease._conversion.trees import Tree, make_threshold_split
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError

# A larger tree takes minutes per batch, and its refusal more than a few seconds.
_MAX_LEAF_COUNT = 16384
_MAX_DEPTH = 64
# Exceeds the relative rounding error of a sum of weights, in any order.
_WEIGHT_TOLERANCE = 1e-9


class TreeSizeError(InvalidCircuitError):
    """The merged tree would be too large."""


class _Node(NamedTuple):
    """A subtree, with the least and the greatest value of its leaves. A leaf has no `children`."""

    minimum: float
    maximum: float
    feature_index: int = -1
    threshold: float = 0
    children: "tuple[_Node, ...]" = ()


def build_median_tree(members: Sequence[Any], weights: Floats) -> Tree:
    """Return a tree that equals an AdaBoostRegressor of `members` on records without NaN."""
    leaf_count = 0

    def merge_nodes(nodes: list[_Node], depth: int) -> Tree:
        nonlocal leaf_count
        if leaf_count == _MAX_LEAF_COUNT or depth > _MAX_DEPTH:
            raise TreeSizeError(
                f"cannot convert AdaBoostRegressor: the weighted median of its {len(members)} "
                f"trees needs a tree of more than {_MAX_LEAF_COUNT} leaves or {_MAX_DEPTH} levels; "
                "lower n_estimators, max_depth or the feature count, or use gradient boosting"
            )
        minimums = [node.minimum for node in nodes]
        lower = _find_quantile(minimums, weights, 0.5 - _WEIGHT_TOLERANCE)
        upper = _find_quantile([node.maximum for node in nodes], weights, 0.5 + _WEIGHT_TOLERANCE)
        splits = [pair for pair in zip(nodes, weights.tolist(), strict=True) if pair[0].children]
        if lower == upper or not splits:
            leaf_count += 1
            return np.array([_find_quantile(minimums, weights, 0.5)])
        # The other trees decide only the rounding of a sum that ties with half of the total.
        overlapping = [
            (node, weight)
            for node, weight in splits
            if node.minimum <= upper and node.maximum >= lower
        ]
        feature_index, threshold = _select_split(overlapping or splits)
        left, right = (
            merge_nodes(
                [_prune_node(node, feature_index, threshold, is_left) for node in nodes], depth + 1
            )
            for is_left in (True, False)
        )
        if isinstance(left, np.ndarray) and isinstance(right, np.ndarray) and left[0] == right[0]:
            return left
        return make_threshold_split(feature_index, threshold, False, left, right)

    return merge_nodes([_read_node(member.tree_, 0) for member in members], 0)


def _find_quantile(values: list[float], weights: Floats, fraction: float) -> float:
    """With a `fraction` of 0.5, this rounds as scikit-learn's `_get_median_predict` does."""
    order = np.argsort(values)
    sums = np.cumsum(weights[order])
    return values[int(order[np.argmax(sums >= fraction * sums[-1])])]


def _select_split(splits: list[tuple[_Node, float]]) -> tuple[int, float]:
    """Return the feature with the greatest weight, and its median threshold for a shallow tree."""
    groups: dict[int, list[tuple[float, float]]] = {}
    for node, weight in splits:
        groups.setdefault(node.feature_index, []).append((node.threshold, weight))
    feature_index = max(groups, key=lambda index: sum(weight for _, weight in groups[index]))
    thresholds, weights = zip(*groups[feature_index], strict=True)
    return feature_index, _find_quantile(list(thresholds), np.array(weights), 0.5)


def _make_node(feature_index: int, threshold: float, left: _Node, right: _Node) -> _Node:
    minimum, maximum = min(left.minimum, right.minimum), max(left.maximum, right.maximum)
    return _Node(minimum, maximum, feature_index, threshold, (left, right))


def _read_node(tree: Any, index: int) -> _Node:
    if tree.children_left[index] < 0:
        value = float(tree.value[index, 0, 0])
        return _Node(value, value)
    return _make_node(
        int(tree.feature[index]),
        float(tree.threshold[index]),
        _read_node(tree, tree.children_left[index]),
        _read_node(tree, tree.children_right[index]),
    )


def _prune_node(node: _Node, feature_index: int, threshold: float, is_left: bool) -> _Node:
    """Remove the branches that no record on one side of `threshold` reaches."""
    if not node.children:
        return node
    left, right = node.children
    if node.feature_index == feature_index and (
        node.threshold >= threshold if is_left else node.threshold <= threshold
    ):
        return _prune_node(left if is_left else right, feature_index, threshold, is_left)
    pruned_left = _prune_node(left, feature_index, threshold, is_left)
    pruned_right = _prune_node(right, feature_index, threshold, is_left)
    if pruned_left is left and pruned_right is right:
        return node
    return _make_node(node.feature_index, node.threshold, pruned_left, pruned_right)
