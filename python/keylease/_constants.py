"""Conversion of constants, weights and ranges, which are matched by label or refused."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, Self

import numpy as np

from keylease._numbers import Floats, convert_numbers
from keylease._tables import is_default_labelling, match_all_columns, match_columns, open_table
from keylease.errors import InvalidCircuitError, InvalidInputError


@dataclass(frozen=True)
class Constant:
    """Finite real numbers, with the labels of each axis or None.

    Attributes:
        is_boolean: Whether the source has only False and True, which NumPy adds as a logical or.
    """

    numbers: Floats
    axis_labels: tuple[Sequence[Any] | None, ...]
    description: str
    is_boolean: bool = False

    def transpose(self) -> Self:
        return replace(self, numbers=self.numbers.T, axis_labels=self.axis_labels[::-1])

    def get_names(self, axis: int) -> tuple[str, ...] | None:
        """Return the labels of `axis` as text, if the constant has that axis and it has labels."""
        labels = self.axis_labels[axis] if -self.numbers.ndim <= axis < self.numbers.ndim else None
        return None if labels is None else tuple(map(str, labels))

    def align(self, names: Sequence[str] | None = None) -> Floats:
        """Return the numbers, with the last axis in the order of `names` if it has labels."""
        labels = self.get_names(-1)
        if labels is None:
            return self.numbers
        return self.numbers[..., match_labels(names, labels, self.description)]


def match_labels(names: Sequence[str] | None, labels: Sequence[str], description: str) -> list[int]:
    """Return the index of each of a value's `names` among a constant's `labels`."""
    if names is None:
        raise InvalidCircuitError(
            f"{description} has the labels {list(labels)!s:.120}, but there are no names to match "
            "them with; declare the input's columns, or pass an array"
        )
    try:
        return match_all_columns(names, labels, description)
    except InvalidInputError as error:
        raise InvalidCircuitError(str(error)) from None


def convert_constant(
    source: object, description: str, *, max_ndim: int = 1, columns: Sequence[str] | None = None
) -> Constant:
    """Convert `source`. If it has labels, `columns` selects among those of its last axis."""
    try:
        constant = _read_constant(source, description, columns)
    except InvalidInputError as error:
        raise InvalidCircuitError(f"{description} must be finite real numbers: {error}") from None
    numbers = constant.numbers
    if numbers.dtype.kind == "c" or not np.isfinite(numbers).all():
        raise InvalidCircuitError(
            f"{description} must be finite real numbers, none of them missing or masked, "
            f"got {source!r:.200}"
        )
    if np.isin(numbers, (0, 1)).all():
        constant = replace(constant, is_boolean=_has_only_booleans(source, description))
    if numbers.ndim <= max_ndim:
        return constant
    if numbers.size == 1 and not any(constant.axis_labels):
        return replace(constant, numbers=numbers.reshape(1), axis_labels=(None,))
    raise InvalidCircuitError(
        f"{description} has shape {numbers.shape}, expected at most {max_ndim} dimensions"
    )


def _read_constant(source: object, description: str, columns: Sequence[str] | None) -> Constant:
    table = open_table(source, description)
    if table is None:
        numbers = convert_numbers(source, description)
        return Constant(numbers, (None,) * numbers.ndim, description)
    labels = _drop_default_labels(table.column_labels)
    if labels is None or columns is None:
        numbers = table.read_all_columns()
    else:
        numbers, labels = table.read_columns(match_columns(columns, labels, description)), columns
    if table.is_single_row:
        return Constant(numbers[0], (labels,), description)
    row_labels = None if table.row_index is None else _drop_default_labels(list(table.row_index))
    return Constant(numbers, (row_labels, labels), description)


def _has_only_booleans(source: object, description: str) -> bool:
    table = open_table(source, description)
    parts = [source] if table is None else map(table.get_column, range(len(table.column_labels)))
    return all(
        isinstance(cell, bool | np.bool_) for part in parts for cell in np.asarray(part).flat
    )


def _drop_default_labels(labels: Sequence[Any]) -> Sequence[Any] | None:
    return None if is_default_labelling(labels) else labels
