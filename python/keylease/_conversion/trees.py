"""Decision trees as comparisons of ranks and products of their outcomes.

The client replaces each feature by its rank among the thresholds, which has resolution 1, so the
encrypted comparisons are exact. Thresholds are moved from the feature to its column by bisection
through the model's own arithmetic, float32 included, so that ties go the same way.
"""

import math
import operator
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import ColumnFeature, Combination, get_column_feature
from keylease._conversion.model_input import Element
from keylease._numbers import Floats

# The greatest number of the circuit language.
_MAX_THRESHOLD = 1e30


@dataclass(frozen=True, eq=False)
class Split:
    """An inner node of a tree.

    Attributes:
        thresholds: `is_left` depends only on which of these a feature exceeds.
        is_left: Whether each of some features, none of them NaN, leads to `left`.
    """

    feature_index: int
    thresholds: Sequence[float]
    is_left: Callable[[Floats], NDArray[np.bool_]]
    is_missing_left: bool
    left: "Tree"
    right: "Tree"


# A leaf has one number per output.
Tree: TypeAlias = Split | Floats
# A split, and whether a record goes left there.
_Turn: TypeAlias = tuple[Split, bool]
_Path: TypeAlias = tuple[_Turn, ...]


def make_threshold_split(
    feature_index: int, threshold: float, is_missing_left: bool, left: Tree, right: Tree
) -> Split:
    """Return the split that sends features of at most `threshold` left."""
    return Split(
        feature_index, [threshold], lambda values: values <= threshold, is_missing_left, left, right
    )


def make_category_split(
    feature_index: int, categories: Floats, is_missing_left: bool, left: Tree, right: Tree
) -> Split:
    """Return the split that sends `categories` left."""
    thresholds = [*categories, *np.nextafter(categories, -math.inf)]
    return Split(
        feature_index,
        thresholds,
        lambda values: np.isin(values, categories),
        is_missing_left,
        left,
        right,
    )


def sum_trees(
    builder: CircuitBuilder,
    trees: Sequence[Tree],
    features: Features,
    *,
    accepts_missing: bool,
    model_name: str,
) -> list[Combination]:
    """Return, for each output, the sum over `trees` of the leaf that a record reaches."""
    splits_by_feature: dict[int, list[Split]] = {}
    for tree in trees:
        for split in _list_splits(tree):
            splits_by_feature.setdefault(split.feature_index, []).append(split)
    tables: dict[Split, tuple[Element, NDArray[np.bool_]]] = {}
    for index, splits in splits_by_feature.items():
        feature = get_column_feature(features[index], model_name)
        element, outcomes = _rank_feature(feature, splits, accepts_missing)
        tables |= {split: (element, row) for split, row in zip(splits, outcomes, strict=True)}
    conditions = _compare_ranks(builder, tables)
    # A tree is its rightmost leaf, plus a difference for each left turn that a record takes.
    differences: dict[_Path, Floats] = {}
    bias = np.sum([_collect_differences(tree, (), differences) for tree in trees], axis=0)
    products = _multiply_paths(builder, list(differences), conditions)
    weights = np.reshape(list(differences.values()), (len(differences), len(bias))).T
    return builder.apply_affine([products[path] for path in differences], weights, bias)


def _list_splits(tree: Tree) -> Iterator[Split]:
    if isinstance(tree, Split):
        yield tree
        yield from _list_splits(tree.left)
        yield from _list_splits(tree.right)


def _find_column_thresholds(feature: ColumnFeature, thresholds: Floats) -> Floats:
    """Return the greatest value of the column whose feature is at most each of `thresholds`."""

    def convert_to_float(keys: NDArray[np.int64]) -> Floats:
        return np.copysign(np.abs(keys).view(np.float64), keys)

    # Doubles have the order of these keys: their magnitude's bits, with their sign.
    upper = np.full(len(thresholds), _MAX_THRESHOLD).view(np.int64)
    lower = -upper
    for _ in range(64):
        middle = (lower >> 1) + (upper >> 1) + (lower & upper & 1)
        is_below = feature.compute_values(convert_to_float(middle)) <= thresholds
        lower, upper = np.where(is_below, middle, lower), np.where(is_below, upper, middle)
    return np.unique(convert_to_float(lower))


def _rank_feature(
    feature: ColumnFeature, splits: list[Split], accepts_missing: bool
) -> tuple[Element, NDArray[np.bool_]]:
    """Return the element that ranks `feature`, and for each split the ranks that go left."""
    ranks: list[tuple[bool, ...]] = []

    def list_outcomes(values: Any) -> list[tuple[bool, ...]]:
        return list(
            zip(*(split.is_left(np.array(values)).tolist() for split in splits), strict=True)
        )

    def find_rank(value: Any) -> int | None:
        """Values that no split separates share a rank."""
        if value is None or (math.isnan(value) and not accepts_missing):
            return None
        missing_outcomes = tuple(split.is_missing_left for split in splits)
        outcomes = missing_outcomes if math.isnan(value) else list_outcomes([value])[0]
        if outcomes not in ranks:
            ranks.append(outcomes)
        return ranks.index(outcomes)

    if feature.codes:
        rank_by_code = {
            code: find_rank(code)
            for code in np.unique(list(feature.codes.values())).tolist()
            if not math.isnan(code)
        }
        codes = {
            category: rank
            for category, code in feature.codes.items()
            if (rank := find_rank(code) if math.isnan(code) else rank_by_code[code]) is not None
        }
        unknown, missing = find_rank(feature.unknown), find_rank(feature.missing)
        element = Element(
            feature.column_index, missing, None, tuple(codes), tuple(codes.values()), unknown
        )
        return element, np.array(ranks).T
    all_thresholds = np.array([value for split in splits for value in split.thresholds], np.float64)
    thresholds = _find_column_thresholds(feature, all_thresholds[np.isfinite(all_thresholds)])
    last_value = np.nextafter(thresholds[-1], math.inf) if len(thresholds) else 0.0
    outcomes = list_outcomes(feature.compute_values(np.append(thresholds, last_value)))
    changes = [index for index in range(len(thresholds)) if outcomes[index] != outcomes[index + 1]]
    ranks += [outcomes[index] for index in [*changes, -1]]
    element = Element(
        feature.column_index,
        find_rank(feature.missing),
        None if feature.missing_marker is None else float(feature.missing_marker),
        thresholds=tuple(thresholds[changes].tolist()),
    )
    return element, np.array(ranks).T


def _compare_ranks(
    builder: CircuitBuilder, tables: dict[Split, tuple[Element, NDArray[np.bool_]]]
) -> dict[Split, Combination]:
    """Return for each split 1 if a record goes left, and else 0, as a sum of steps `rank > k`."""
    ranks = {element: builder.read_element(element) for element, _ in tables.values()}
    jumps = {split: np.diff(row.astype(int)) for split, (_, row) in tables.items()}
    keys = {
        split: [(ranks[element], int(rank)) for rank in np.flatnonzero(jumps[split])]
        for split, (element, _) in tables.items()
    }
    # A rank of 0 or 1 is its own step.
    steps = {
        (ranks[element], 0): ranks[element] for element, row in tables.values() if len(row) == 2
    }
    compared = [
        key
        for key in dict.fromkeys(key for row in keys.values() for key in row)
        if key not in steps
    ]
    if compared:
        thresholds = [rank + 0.5 for _, rank in compared]
        outcomes = builder.apply(lambda value: value > thresholds, [key[0] for key in compared])
        steps |= zip(compared, outcomes, strict=True)
    return {
        split: builder.combine(
            [steps[key] for key in keys[split]], jumps[split][jumps[split] != 0], row[0]
        )
        for split, (_, row) in tables.items()
    }


def _collect_differences(tree: Tree, path: _Path, differences: dict[_Path, Floats]) -> Floats:
    """Return the rightmost leaf of `tree`, and add what each left turn within it changes."""
    if not isinstance(tree, Split):
        return tree
    left = _collect_differences(tree.left, (*path, (tree, True)), differences)
    right = _collect_differences(tree.right, (*path, (tree, False)), differences)
    if (left != right).any():
        differences[(*path, (tree, True))] = left - right
    return right


def _multiply_paths(
    builder: CircuitBuilder, paths: list[_Path], conditions: dict[Split, Combination]
) -> dict[_Path, Combination]:
    """Return 1 for each path that a record takes. A path of n turns takes log2(n) levels."""
    products: dict[_Path, Combination] = {}
    levels: dict[int, dict[_Path, int]] = {}

    def schedule_product(path: _Path) -> None:
        if len(path) == 1:
            ((split, is_left),) = path
            products[path] = builder.add_complement(conditions[split])[is_left]
            return
        level = (len(path) - 1).bit_length()
        if path not in levels.setdefault(level, {}):
            cut = levels[level][path] = 1 << (level - 1)
            schedule_product(path[:cut])
            schedule_product(path[cut:])

    for path in paths:
        schedule_product(path)
    for _, cuts in sorted(levels.items()):
        prefixes = [products[path[:cut]] for path, cut in cuts.items()]
        suffixes = [products[path[cut:]] for path, cut in cuts.items()]
        products |= zip(cuts, builder.apply(operator.mul, prefixes, suffixes), strict=True)
    return products
