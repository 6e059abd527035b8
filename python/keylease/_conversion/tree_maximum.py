"""An upper bound on the sum of a `tree_ensemble`, by branch and bound over its features.

The sum of each tree's greatest leaf is far above any record's, because those leaves exclude each
other. An exponential link multiplies that excess.
"""

import heapq
import itertools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from keylease._numbers import Floats

# These limit the search to a few seconds and 200 MB.
_MAX_BRANCH_COUNT = 5_000
_MAX_VISITED_LEAF_COUNT = 40_000_000
_MAX_BOX_ELEMENT_COUNT = 10_000_000


def bound_tree_sum(trees: Sequence[dict[str, Any]], output: int) -> float:
    """Return a bound, which may be infinite, on the sum of the `trees`' leaves for `output`."""
    features = sorted({feature for tree in trees for feature in tree["features"]})
    leaf_count = sum(len(tree["leaves"]) for tree in trees)
    if not features or leaf_count * len(features) > _MAX_BOX_ELEMENT_COUNT:
        return math.inf
    tree_indexes, values, lower, upper = _list_leaves(trees, output, features)
    sequence_numbers = itertools.count()

    def describe_region(leaves: NDArray[np.int32]) -> tuple[float, int, Any, Any]:
        """Return a heap entry for the region that reaches `leaves`, with each tree's greatest."""
        greatest = leaves[np.diff(tree_indexes[leaves], prepend=-1) != 0]
        return -values[greatest].sum(), next(sequence_numbers), leaves, greatest

    regions = [describe_region(np.arange(len(values), dtype=np.int32))]
    visited_count = 0
    for _ in range(_MAX_BRANCH_COUNT):
        _, _, leaves, greatest = regions[0]
        starts, ends = lower[greatest], upper[greatest]
        conflicts = np.minimum(
            (starts >= ends.min(axis=0)).sum(axis=0), (ends <= starts.max(axis=0)).sum(axis=0)
        )
        visited_count += len(leaves)
        if not conflicts.any() or visited_count > _MAX_VISITED_LEAF_COUNT:
            break
        column = conflicts.argmax()
        # The threshold that excludes the most of the greatest leaves from each side.
        candidates = np.unique(ends[:, column])
        left_counts = np.searchsorted(np.sort(ends[:, column]), candidates, "right")
        right_counts = len(greatest) - np.searchsorted(np.sort(starts[:, column]), candidates)
        threshold = candidates[(left_counts * right_counts).argmax()]
        heapq.heapreplace(regions, describe_region(leaves[lower[leaves, column] < threshold]))
        heapq.heappush(regions, describe_region(leaves[upper[leaves, column] > threshold]))
    return -float(regions[0][0])


def _list_leaves(
    trees: Sequence[dict[str, Any]], output: int, features: list[int]
) -> tuple[NDArray[np.int64], Floats, Floats, Floats]:
    """Return each leaf's tree, value and box `lower < x <= upper`, by tree and descending value."""
    columns = {feature: column for column, feature in enumerate(features)}
    rows = []
    for tree_index, tree in enumerate(trees):
        leaves = np.array(tree["leaves"], float)
        leaves = leaves[:, output] if leaves.ndim == 2 else leaves * (tree["output"] == output)
        unbounded = np.full(len(features), math.inf)
        pending = [(0 if tree["features"] else -1, -unbounded, unbounded)]
        while pending:
            index, lower, upper = pending.pop()
            if index < 0:
                rows.append((tree_index, leaves[-1 - index], lower, upper))
                continue
            left_upper, right_lower = upper.copy(), lower.copy()
            # A split by several thresholds leaves the box as it is.
            if not isinstance(threshold := tree["thresholds"][index], list):
                column = columns[tree["features"][index]]
                left_upper[column] = min(upper[column], threshold)
                right_lower[column] = max(lower[column], threshold)
            children = (
                (tree["left"][index], lower, left_upper),
                (tree["right"][index], right_lower, upper),
            )
            pending += [child for child in children if (child[1] < child[2]).all()]
    rows.sort(key=lambda row: (row[0], -row[1]))
    tree_indexes, values, lower, upper = map(np.array, zip(*rows, strict=True))
    return tree_indexes, values, lower, upper
