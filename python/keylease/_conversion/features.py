"""The numbers that flow through a model, as functions of a record.

A `ColumnFeature` depends on one column through steps that the client may apply: imputation and
category encoding. Every other feature is a `Combination` of encrypted elements.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any, Self, TypeAlias

import numpy as np

from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError
from keylease.values import Node

Category: TypeAlias = str | float


@dataclass(frozen=True)
class Scaling:
    """`(x - shift) / divisor * factor + offset`, increasing in x, and rounded as the model does."""

    shift: float = 0
    divisor: float = 1
    factor: float = 1
    offset: float = 0
    dtype: type[np.floating[Any]] = np.float64

    def apply(self, values: Any) -> Floats:
        convert: Any = self.dtype
        with np.errstate(over="ignore"):
            quotients = (np.asarray(values, convert) - convert(self.shift)) / convert(self.divisor)
            return np.asarray(quotients * convert(self.factor) + convert(self.offset), np.float64)

    def get_weight_and_bias(self) -> tuple[float, float]:
        weight = self.factor / self.divisor
        return weight, self.offset - self.shift * weight


TO_FLOAT32 = Scaling(dtype=np.float32)


@dataclass(frozen=True, eq=False)
class ColumnFeature:
    """A function of one column. A feature of NaN is a missing one, and None an invalid record.

    Attributes:
        scalings: Give the feature of a number, unless there are `codes`.
        codes: The feature of each category.
        unknown: The feature of any other category.
        missing: The feature of a missing value.
        missing_marker: A value that also counts as missing.
    """

    column_index: int
    scalings: tuple[Scaling, ...] = ()
    codes: Mapping[Category, float] | None = None
    unknown: float | None = None
    missing: Category | None = math.nan
    missing_marker: Category | None = None

    def compute_values(self, numbers: Floats) -> Floats:
        for scaling in self.scalings:
            numbers = scaling.apply(numbers)
        return numbers

    def get_weight_and_bias(self) -> tuple[float, float]:
        weight, bias = 1.0, 0.0
        for scaling in self.scalings:
            factor, offset = scaling.get_weight_and_bias()
            weight, bias = weight * factor, bias * factor + offset
        return weight, bias

    def scale(self, scaling: Scaling) -> Self:
        scaled = self._map_constants(lambda value: float(scaling.apply(value)))
        return scaled if self.codes else replace(scaled, scalings=(*self.scalings, scaling))

    def impute(self, fill_value: Category, marker: Category, step_name: str) -> Self:
        """Replace the feature `marker`, which is NaN for a missing one."""
        if self.codes or is_nan(marker):
            return self._map_constants(
                lambda value: fill_value if _is_same(value, marker) else value
            )
        self._check_is_raw(step_name)
        if not is_nan(self.missing):
            raise InvalidCircuitError(f"cannot convert {step_name} after another imputer")
        return replace(self, missing=fill_value, missing_marker=marker)

    def encode(
        self,
        codes: Mapping[Category, float],
        unknown: float | None,
        missing: float | None,
        step_name: str,
    ) -> Self:
        """Replace the feature, as a category, by its code."""

        def find_code(value: Category) -> float | None:
            return missing if is_nan(value) else codes.get(value, unknown)

        encoded = self._map_constants(find_code)
        if self.codes:
            return encoded
        self._check_is_raw(step_name)
        all_codes: dict[Category, Any] = dict(codes)
        if self.missing_marker is not None:
            all_codes[self.missing_marker] = encoded.missing
        return replace(
            encoded,
            scalings=(),
            codes={category: code for category, code in all_codes.items() if code is not None},
            unknown=unknown,
            missing_marker=None,
        )

    def _check_is_raw(self, step_name: str) -> None:
        if self.get_weight_and_bias() != (1, 0):
            raise InvalidCircuitError(f"cannot convert {step_name} after a scaler; swap the steps")

    def _map_constants(self, function: Callable[[Any], Any]) -> Self:
        def map_value(value: Category | None) -> Any:
            return None if value is None else function(value)

        codes = self.codes and {
            category: code
            for category, value in self.codes.items()
            if (code := function(value)) is not None
        }
        return replace(
            self, codes=codes, unknown=map_value(self.unknown), missing=map_value(self.missing)
        )


@dataclass(frozen=True, eq=False)
class Combination:
    """`bias` plus the weighted sum of encrypted elements, each given as its node and its index."""

    weights: Mapping[tuple[Node, int], float]
    bias: float = 0


Feature: TypeAlias = ColumnFeature | Combination


def is_nan(value: object) -> bool:
    return isinstance(value, float) and math.isnan(value)


def convert_category(value: Any) -> Category:
    """Return a text, a number, or NaN for each kind of missing value."""
    if isinstance(value, str):
        return str(value)
    if value is None or type(value).__name__ == "NAType":
        return math.nan
    if isinstance(value, int | float | np.bool_ | np.integer | np.floating):
        return float(value)
    raise InvalidCircuitError(f"the category {value!r:.80} is neither a text nor a number")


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
