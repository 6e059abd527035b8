"""Decision trees as comparisons of ranks and products of their outcomes.

The client replaces each feature by its rank among the thresholds, which has resolution 1, so the
encrypted comparisons are exact. Thresholds are moved from the feature to its column by bisection
through the model's own arithmetic, float32 included, so that ties go the same way.
"""

import math
import operator
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import (
    NULL,
    TO_FLOAT32,
    ColumnFeature,
    Combination,
    Scaling,
    get_column_feature,
    is_number,
)
from keylease._conversion.model_input import Element
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError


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
# The element that ranks the feature of a split, and for each rank whether it goes left.
_RankTable: TypeAlias = tuple[Element, NDArray[np.bool_]]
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
    tables: dict[Split, _RankTable] = {}
    for index, splits in group_splits(trees).items():
        feature = get_column_feature(features[index], model_name)
        if feature.has_text():
            raise InvalidCircuitError(f"column {feature.column_index} has text, but no encoder")
        if feature.column_index not in builder.input.null_columns | builder.input.object_columns:
            feature = replace(feature, null=None)
        if _depends_on_dtype(feature, splits):
            builder.input.note_precision(feature)
        tables |= _rank_feature(feature, splits, accepts_missing)
        if any(np.diff(tables[split][1]).sum() > 1 for split in splits):
            # A sum of several steps has a range beyond [0, 1], which each product widens. Ranked
            # apart, the splits of one direction take a missing value as the first or last rank.
            for is_left in {split.is_missing_left for split in splits}:
                group = [split for split in splits if split.is_missing_left == is_left]
                tables |= _rank_feature(feature, group, accepts_missing)
    # A tree is its rightmost leaf, plus a difference for each left turn that a record takes.
    differences: list[dict[_Path, Floats]] = [{} for _ in trees]
    bias = np.sum(list(map(_collect_differences, trees, differences)), axis=0)
    products = _PathProducts(builder, tables).compute([list(paths) for paths in differences])
    weights = [difference for paths in differences for difference in paths.values()]
    return builder.apply_affine(products, np.reshape(weights, (-1, len(bias))).T, bias)


def group_splits(trees: Sequence[Tree]) -> dict[int, list[Split]]:
    """Return the splits of `trees` by the index of their feature."""
    splits_by_feature: dict[int, list[Split]] = {}
    for tree in trees:
        for split in _list_splits(tree):
            splits_by_feature.setdefault(split.feature_index, []).append(split)
    return splits_by_feature


def _list_splits(tree: Tree) -> Iterator[Split]:
    if isinstance(tree, Split):
        yield tree
        yield from _list_splits(tree.left)
        yield from _list_splits(tree.right)


def _depends_on_dtype(feature: ColumnFeature, splits: list[Split]) -> bool:
    """Return whether `splits` see the rounding of a cell or an imputed value to its dtype."""
    if feature.codes:
        return False
    if feature.cell_dtype is not np.float64:
        return feature.scalings[:1] != (Scaling(dtype=feature.cell_dtype),)
    constants = (feature.missing, feature.null, *(value for _, _, value in feature.intervals))
    values = np.array(list(filter(is_number, constants)), np.float64)
    rounded = TO_FLOAT32.apply(values)
    return any((split.is_left(values) != split.is_left(rounded)).any() for split in splits)


def _rank_feature(
    feature: ColumnFeature, splits: list[Split], accepts_missing: bool
) -> dict[Split, _RankTable]:
    ranks: list[tuple[bool, ...]] = []

    def list_outcomes(values: Any) -> list[tuple[bool, ...]]:
        return list(
            zip(*(split.is_left(np.array(values)).tolist() for split in splits), strict=True)
        )

    def find_rank(value: Any) -> int | None:
        """Values that no split separates share a rank."""
        value = math.nan if value is NULL else value
        if value is None or (math.isnan(value) and not accepts_missing):
            return None
        missing_outcomes = tuple(split.is_missing_left for split in splits)
        outcomes = missing_outcomes if math.isnan(value) else list_outcomes([value])[0]
        if outcomes not in ranks:
            ranks.append(outcomes)
        return ranks.index(outcomes)

    def make_tables(**fields: Any) -> dict[Split, _RankTable]:
        intervals = [(low, high, find_rank(value)) for low, high, value in feature.intervals]
        element = Element(
            feature.column_index,
            missing=find_rank(feature.missing),
            null=find_rank(feature.null),
            intervals=tuple(item for item in intervals if item[2] is not None) or None,
            **fields,
        )
        return {split: (element, row) for split, row in zip(splits, np.array(ranks).T, strict=True)}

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
        unknown = find_rank(feature.unknown)
        return make_tables(categories=tuple(codes), codes=tuple(codes.values()), unknown=unknown)
    all_thresholds = np.array([value for split in splits for value in split.thresholds], np.float64)
    thresholds = np.unique(feature.find_thresholds(all_thresholds[np.isfinite(all_thresholds)]))
    last_value = np.nextafter(thresholds[-1], math.inf) if len(thresholds) else 0.0
    outcomes = list_outcomes(feature.compute_values(np.append(thresholds, last_value)))
    changes = [index for index in range(len(thresholds)) if outcomes[index] != outcomes[index + 1]]
    ranks += [outcomes[index] for index in [*changes, -1]]
    return make_tables(thresholds=tuple(thresholds[changes].tolist()))


def _collect_differences(tree: Tree, differences: dict[_Path, Floats], path: _Path = ()) -> Floats:
    """Return the rightmost leaf of `tree`, and add what each left turn within it changes."""
    if not isinstance(tree, Split):
        return tree
    left = _collect_differences(tree.left, differences, (*path, (tree, True)))
    right = _collect_differences(tree.right, differences, (*path, (tree, False)))
    if (left != right).any():
        differences[(*path, (tree, True))] = left - right
    return right


def _split_path(path: _Path) -> tuple[_Path, _Path]:
    """Cut at a power of two, so that n turns take log2(n) levels, and siblings share a prefix."""
    cut = 1 << ((len(path) - 1).bit_length() - 1)
    return path[:cut], path[cut:]


class _PathProducts:
    """Computes 1 for each path that a record takes, and else 0.

    Each level is one vector: first the comparisons, then products of up to 2, 4, 8 turns and so on.
    A tree has the same offset in all of them, so the matrices between levels have few diagonals,
    and need few rotation keys.
    """

    def __init__(self, builder: CircuitBuilder, tables: dict[Split, _RankTable]) -> None:
        self._builder = builder
        self._tables = tables
        self._ranks = {element: builder.read_element(element) for element, _ in tables.values()}
        # By tree, then by level: the steps `rank > k`, or the paths.
        self._schedules: list[dict[int, dict[Any, None]]] = []

    def compute(self, paths_by_tree: list[list[_Path]]) -> list[Combination]:
        for paths in paths_by_tree:
            self._schedules.append({})
            for path in paths:
                self._schedule_path(path)
        results: list[dict[Any, Combination]] = [{} for _ in paths_by_tree]
        for level in sorted({level for schedule in self._schedules for level in schedule}):
            self._compute_level(level, results)
        return [
            self._get_product(path, known)
            for paths, known in zip(paths_by_tree, results, strict=True)
            for path in paths
        ]

    def _list_steps(self, split: Split) -> dict[tuple[Combination, int], int]:
        """Return the weight of each step `rank > k` in the indicator of going left."""
        element, is_left = self._tables[split]
        jumps = np.diff(is_left.astype(int)).tolist()
        return {(self._ranks[element], rank): jump for rank, jump in enumerate(jumps) if jump}

    def _schedule_path(self, path: _Path) -> None:
        keys = self._schedules[-1].setdefault((len(path) - 1).bit_length(), {})
        if len(path) == 1:
            keys |= dict.fromkeys(self._list_steps(path[0][0]))
        elif path not in keys:
            keys[path] = None
            for part in _split_path(path):
                self._schedule_path(part)

    def _get_product(self, path: _Path, known: dict[Any, Combination]) -> Combination:
        if len(path) > 1:
            return known[path]
        ((split, is_left),) = path
        steps = self._list_steps(split)
        condition = self._builder.combine(
            [known[step] for step in steps], steps.values(), self._tables[split][1][0]
        )
        return condition if is_left else self._builder.combine([condition], [-1], 1)

    def _compute_level(self, level: int, results: list[dict[Any, Combination]]) -> None:
        zero = Combination({})
        operands: list[tuple[Any, Any]] = []
        offsets = []
        for schedule, known in zip(self._schedules, results, strict=True):
            keys = schedule.get(level, {})
            offsets.append(len(operands))
            for key in keys:
                if level == 0:
                    operands.append((key[0], key[1] + 0.5))
                else:
                    prefix, suffix = _split_path(key)
                    operands.append(
                        (self._get_product(prefix, known), self._get_product(suffix, known))
                    )
            padding_count = max(map(len, schedule.values()), default=0) - len(keys)
            operands += [(zero, 0.5 if level == 0 else zero)] * padding_count
        if not operands:
            return
        left, right = zip(*operands, strict=True)
        if level == 0:
            outputs = self._builder.apply(lambda ranks: ranks > right, left)
        else:
            outputs = self._builder.apply(operator.mul, left, right)
        for schedule, known, offset in zip(self._schedules, results, offsets, strict=True):
            known |= zip(schedule.get(level, {}), outputs[offset:], strict=False)
