"""The rank by which the client replaces a feature of a tree ensemble.

Thresholds are moved from the feature to its column by bisection through the model's own arithmetic,
float32 included, so that ties go the same way. A missing value takes the rank of the numbers that
all splits treat as they treat it, or else a rank of its own after them.
"""

import bisect
import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from keylease._conversion.features import NULL, ColumnFeature
from keylease._conversion.model_input import Element


class Condition(NamedTuple):
    """Whether a feature goes left at a split.

    Attributes:
        intervals: The minimum and maximum of the numbers that go left, ascending and disjoint.
    """

    intervals: tuple[tuple[float, float], ...]
    is_missing_left: bool

    def is_left(self, value: float) -> bool:
        if math.isnan(value):
            return self.is_missing_left
        return any(minimum <= value <= maximum for minimum, maximum in self.intervals)

    def list_boundaries(self) -> list[float]:
        """Return the numbers after which the direction may change."""
        limits = [(math.nextafter(low, -math.inf), high) for low, high in self.intervals]
        return [limit for pair in limits for limit in pair if math.isfinite(limit)]


class RankedCondition(NamedTuple):
    """Whether rank 0 goes left, and the ascending thresholds at which the direction changes."""

    is_first_left: bool
    thresholds: list[float]


def rank_feature(
    feature: ColumnFeature, conditions: Sequence[Condition], accepts_missing: bool
) -> tuple[Element, dict[Condition, RankedCondition]]:
    """Return the element that ranks `feature`, and each of `conditions` as a function of it."""
    fields: dict[str, Any] = {}
    if feature.codes:
        codes = sorted({code for code in feature.codes.values() if not math.isnan(code)})
        ranks = _Ranks(conditions, codes, accepts_missing)
        rank_by_category = {
            category: rank
            for category, code in feature.codes.items()
            if (rank := ranks.find_rank(code)) is not None
        }
        fields["categories"] = tuple(rank_by_category)
        fields["codes"] = tuple(rank_by_category.values())
        fields["unknown"] = ranks.find_rank(feature.unknown)
    else:
        boundaries = np.unique([limit for item in conditions for limit in item.list_boundaries()])
        cells = np.unique(feature.find_thresholds(boundaries))
        last_cell = np.nextafter(cells[-1], math.inf) if len(cells) else 0.0
        values = feature.compute_values(np.append(cells, last_cell)).tolist()
        ranks = _Ranks(conditions, values, accepts_missing)
        fields["thresholds"] = tuple(float(cells[index - 1]) for index in ranks.first_indexes[1:])
    intervals = [(low, high, ranks.find_rank(value)) for low, high, value in feature.intervals]
    element = Element(
        feature.column_index,
        missing=ranks.find_rank(feature.missing),
        null=ranks.find_rank(feature.null),
        intervals=tuple(item for item in intervals if item[2] is not None) or None,
        **fields,
    )
    return element, {condition: ranks.translate_condition(condition) for condition in conditions}


class _Ranks:
    """Consecutive values that no condition separates share a rank.

    Attributes:
        first_indexes: By rank, the index of its first value.
    """

    def __init__(
        self, conditions: Sequence[Condition], values: list[float], accepts_missing: bool
    ) -> None:
        """`values` ascend."""
        self._conditions = conditions
        self._accepts_missing = accepts_missing
        changes = {index for item in conditions for index in _list_changes(item, values)}
        self.first_indexes = sorted((changes | {0}) - {len(values)})
        # One for each rank of `values`, and one for each later rank.
        self._values = [values[index] for index in self.first_indexes]
        self._later_values: list[float] = []
        self._ranks = {
            value: bisect.bisect_right(self.first_indexes, index) - 1
            for index, value in enumerate(values)
        }

    def find_rank(self, value: Any) -> int | None:
        """Return None for an invalid feature. A value unlike all others gets a new rank."""
        value = math.nan if value is NULL else value
        if value is None or (math.isnan(value) and not self._accepts_missing):
            return None
        key = math.nan if math.isnan(value) else value
        if key not in self._ranks:
            self._ranks[key] = self._match_directions(value)
        return self._ranks[key]

    def translate_condition(self, condition: Condition) -> RankedCondition:
        count = len(self._values)
        changes = _list_changes(condition, self._values)
        for rank, value in enumerate(self._later_values, count):
            changes = [index for index in changes if index < rank]
            if condition.is_left(value) != (len(changes) % 2 == 1):
                changes.append(rank)
        rank_count = count + len(self._later_values)
        thresholds = [index - 0.5 for index in changes if 0 < index < rank_count]
        return RankedCondition(changes[:1] == [0], thresholds)

    def _match_directions(self, value: float) -> int:
        # Each condition adds 1 to the ranks that it sends the other way than `value`.
        increments = np.zeros(len(self._values) + 1, np.int64)
        directions = [condition.is_left(value) for condition in self._conditions]
        for condition, is_left in zip(self._conditions, directions, strict=True):
            increments[0] += is_left
            for position, index in enumerate(_list_changes(condition, self._values)):
                increments[index] += 1 if is_left == (position % 2 == 1) else -1
        matches = np.flatnonzero(np.cumsum(increments[:-1]) == 0)
        if len(matches):
            return int(matches[0])
        for rank, other in enumerate(self._later_values, len(self._values)):
            if directions == [condition.is_left(other) for condition in self._conditions]:
                return rank
        self._later_values.append(value)
        return len(self._values) + len(self._later_values) - 1


def _list_changes(condition: Condition, values: list[float]) -> list[int]:
    """Return the start and the end of each run of ascending `values` that goes left."""
    changes: list[int] = []
    for minimum, maximum in condition.intervals:
        for index in (bisect.bisect_left(values, minimum), bisect.bisect_right(values, maximum)):
            if changes[-1:] == [index]:
                changes.pop()
            else:
                changes.append(index)
    return changes
