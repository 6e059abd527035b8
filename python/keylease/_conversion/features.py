"""The numbers that flow through a model, as functions of a record.

A `ColumnFeature` depends on one column through steps that the client may apply: imputation and
category encoding. Every other feature is a `Combination` of encrypted elements.
"""

import enum
import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from typing import Any, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError
from keylease.values import Node

# The greatest number of the circuit language.
_MAX_CELL = 1e30


class Null(enum.Enum):
    """None in an array of objects, which scikit-learn distinguishes from NaN."""

    NULL = enum.auto()


NULL = Null.NULL
Category: TypeAlias = str | float | Null
# The least cell, the greatest cell, and the value of those and of all cells between them.
Interval: TypeAlias = tuple[float, float, Any]


@dataclass(frozen=True)
class Scaling:
    """`(x - shift) / divisor * factor + offset`, increasing in x, and rounded as the model does.

    Attributes:
        is_truncated: Whether the result is then rounded toward zero to an integer.
    """

    shift: float = 0
    divisor: float = 1
    factor: float = 1
    offset: float = 0
    dtype: type[np.floating[Any]] = np.float64
    is_truncated: bool = False

    def apply(self, values: Any) -> Floats:
        convert: Any = self.dtype
        with np.errstate(over="ignore"):
            quotients = (np.asarray(values, convert) - convert(self.shift)) / convert(self.divisor)
            scaled = np.asarray(quotients * convert(self.factor) + convert(self.offset), np.float64)
        return np.trunc(scaled) if self.is_truncated else scaled

    def get_weight_and_bias(self) -> tuple[float, float]:
        weight = self.factor / self.divisor
        return weight, self.offset - self.shift * weight


TO_FLOAT32 = Scaling(dtype=np.float32)
TO_INTEGER = Scaling(is_truncated=True)


@dataclass(frozen=True, eq=False)
class ColumnFeature:
    """A function of one column. A feature of NaN is a missing one, and None an invalid record.

    Attributes:
        cell_dtype: That of the column in the samples. A cell is rounded to it before arithmetic
            or a comparison, so that its decimal text gives the same feature.
        scalings: Give the feature of a number, unless there are `codes`.
        codes: The feature of each category.
        unknown: The feature of any other category.
        missing: The feature of NaN.
        null: The feature of None. It applies only to the input's `null_columns`.
        intervals: The first that contains a number gives its feature, before any other field.
        text_markers: The texts that an imputer replaces, each with its feature.
        keeps_integers: Whether integer cells still have their dtype, unless there are `scalings`.
    """

    column_index: int
    cell_dtype: type[np.floating[Any]] = np.float64
    scalings: tuple[Scaling, ...] = ()
    codes: Mapping[str | float, float] | None = None
    unknown: float | None = None
    missing: Category | None = math.nan
    null: Category | None = NULL
    intervals: tuple[Interval, ...] = ()
    text_markers: tuple[tuple[str, Any], ...] = ()
    keeps_integers: bool = True

    def compute_values(self, numbers: Floats) -> Floats:
        numbers = Scaling(dtype=self.cell_dtype).apply(numbers)
        for scaling in self.scalings:
            numbers = scaling.apply(numbers)
        return numbers

    def get_weight_and_bias(self) -> tuple[float, float]:
        weight, bias = 1.0, 0.0
        for scaling in self.scalings:
            factor, offset = scaling.get_weight_and_bias()
            weight, bias = weight * factor, bias * factor + offset
        return weight, bias

    def find_thresholds(self, values: Floats) -> Floats:
        """Return the greatest cell whose feature is at most each of `values`, by bisection."""

        def convert_to_float(keys: NDArray[np.int64]) -> Floats:
            return np.copysign(np.abs(keys).view(np.float64), keys)

        # Doubles have the order of these keys: their magnitude's bits, with their sign.
        upper = np.full(len(values), _MAX_CELL).view(np.int64)
        lower = -upper
        for _ in range(64):
            middle = (lower >> 1) + (upper >> 1) + (lower & upper & 1)
            is_below = self.compute_values(convert_to_float(middle)) <= values
            lower, upper = np.where(is_below, middle, lower), np.where(is_below, upper, middle)
        return convert_to_float(lower)

    def find_intervals(self, replacements: Mapping[Any, Any]) -> list[Interval]:
        """Return the cells whose feature is each key of `replacements`, with that key's value."""
        keys = np.array(list(replacements), np.float64)
        rounded = replace(self, scalings=(Scaling(dtype=self.cell_dtype), *self.scalings))
        if all(scaling == Scaling() for scaling in rounded.scalings):
            minimums = maximums = keys
        else:
            minimums = np.nextafter(rounded.find_thresholds(np.nextafter(keys, -np.inf)), np.inf)
            maximums = rounded.find_thresholds(keys)
        intervals = zip(minimums.tolist(), maximums.tolist(), replacements.values(), strict=True)
        return [interval for interval in intervals if interval[0] <= interval[1]]

    def scale(self, scaling: Scaling) -> Self:
        if scaling == Scaling():
            return self
        if self.has_text():
            raise InvalidCircuitError(f"column {self.column_index} has text, but no encoder")

        def scale_value(value: Category) -> float | None:
            if value is NULL or is_nan(value):
                # The conversion of NaN to an integer is undefined.
                return None if scaling.is_truncated else math.nan
            return float(scaling.apply(value))

        scaled = self._map_constants(scale_value)
        return scaled if self.codes else replace(scaled, scalings=(*self.scalings, scaling))

    def impute(self, fill_value: Category, marker: Category) -> Self:
        """Replace the feature `marker`, which is NaN for a missing one."""
        imputed = self._map_constants(
            lambda value: fill_value if _is_same(value, marker) else value
        )
        if isinstance(marker, str) and not self.codes:
            return replace(imputed, text_markers=(*imputed.text_markers, (marker, fill_value)))
        if self.codes or marker is NULL or is_nan(marker):
            return imputed
        intervals = self.find_intervals({marker: fill_value})
        return replace(imputed, intervals=(*imputed.intervals, *intervals))

    def impute_all(self, fill_value: Category, markers: Iterable[Category]) -> Self:
        imputed = self
        for marker in dict.fromkeys(markers):
            imputed = imputed.impute(fill_value, marker)
        return imputed

    def encode(self, codes: Mapping[Category, float | None], unknown: float | None) -> Self:
        """Replace the feature by its code. The keys `math.nan` and `NULL` are categories too."""
        encoded = self._map_constants(
            lambda value: codes.get(math.nan if is_nan(value) else value, unknown)
        )
        if self.codes:
            return encoded
        texts = {key: code for key, code in codes.items() if isinstance(key, str)}
        numbers = {key: code for key, code in codes.items() if is_number(key)}
        # An imputer's text marker is an invalid cell in a column of numbers.
        if texts or not numbers:
            texts.update(encoded.text_markers[::-1])
        if texts and (numbers or self.intervals):
            raise InvalidCircuitError(
                f"cannot convert an encoder of both texts and numbers in column {self.column_index}"
            )
        intervals = self.find_intervals(numbers)
        cell_codes: dict[Any, Any] = texts | {
            select_cell(minimum, maximum): code for minimum, maximum, code in intervals
        }
        cell_codes = {cell: code for cell, code in cell_codes.items() if code is not None}
        if not cell_codes and unknown is None:
            raise InvalidCircuitError(
                f"cannot convert an encoder without a category that column {self.column_index} "
                "can have"
            )
        wide_intervals = [item for item in intervals if item[0] < item[1] and item[2] != unknown]
        return replace(
            encoded,
            scalings=(),
            codes=cell_codes or {0.0: unknown},
            unknown=unknown,
            intervals=(*encoded.intervals, *wide_intervals),
            text_markers=(),
        )

    def is_raw(self) -> bool:
        """Return whether the feature of a number is that number, unless it is a marker."""
        return not self.codes and not self.scalings

    def has_text(self) -> bool:
        """Return whether an imputer has replaced a text or inserted one, and no encoder follows."""
        values = (self.missing, self.null, *(value for _, _, value in self.intervals))
        return bool(self.text_markers) or any(isinstance(value, str) for value in values)

    def _map_constants(self, function: Callable[[Any], Any]) -> Self:
        def map_value(value: Category | None) -> Any:
            return None if value is None else function(value)

        codes = self.codes and {
            category: code
            for category, value in self.codes.items()
            if (code := function(value)) is not None
        }
        return replace(
            self,
            codes=codes,
            unknown=map_value(self.unknown),
            missing=map_value(self.missing),
            null=map_value(self.null),
            intervals=tuple((low, high, map_value(value)) for low, high, value in self.intervals),
            text_markers=tuple((text, map_value(value)) for text, value in self.text_markers),
        )


@dataclass(frozen=True, eq=False)
class Combination:
    """`bias` plus the weighted sum of encrypted elements, each given as its node and its index."""

    weights: Mapping[tuple[Node, int], float]
    bias: float = 0


Feature: TypeAlias = ColumnFeature | Combination


def is_nan(value: object) -> bool:
    return isinstance(value, float) and math.isnan(value)


def is_number(value: object) -> bool:
    return isinstance(value, int | float) and not math.isnan(value)


def select_cell(minimum: float, maximum: float) -> float:
    """Return a number between `minimum` and `maximum` with few decimal digits."""
    center = minimum + (maximum - minimum) / 2
    candidates = (0.0, *(float(f"{center:.{digits}e}") for digits in range(17)))
    return next(cell for cell in candidates if minimum <= cell <= maximum)


def convert_category(value: Any) -> Category:
    """Return a text, a number, `NULL` for None, or `math.nan` for any other missing value."""
    if isinstance(value, str):
        return str(value)
    if value is None:
        return NULL
    if type(value).__name__ == "NAType":
        return math.nan
    if not isinstance(value, int | float | np.bool_ | np.integer | np.floating):
        raise InvalidCircuitError(f"the category {value!r:.80} is neither a text nor a number")
    if isinstance(value, int | np.integer) and abs(int(value)) >= 2**53:
        raise InvalidCircuitError(f"the category {value} is beyond the integers of float64")
    return math.nan if math.isnan(value) else float(value)


def get_column_feature(feature: Feature, step_name: str) -> ColumnFeature:
    """Return `feature` for a step that the client applies, or that needs exact comparisons."""
    if isinstance(feature, ColumnFeature):
        return feature
    raise InvalidCircuitError(
        f"cannot convert {step_name} after a step that is computed under encryption; only "
        "imputers, encoders, scalers and feature selection may precede it"
    )


def _is_same(first: Category, second: Category) -> bool:
    return first == second or (is_nan(first) and is_nan(second))
