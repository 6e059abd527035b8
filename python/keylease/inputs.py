"""The inputs of a circuit, with their ranges and column names."""

import math
import operator
from collections.abc import Sequence
from fractions import Fraction
from typing import Any

import numpy as np

from keylease import _core
from keylease._constants import convert_constant
from keylease._numbers import Floats, convert_numbers
from keylease._records import Records, check_positional_labels
from keylease._tables import match_columns, open_table
from keylease.errors import InvalidCircuitError
from keylease.values import ConstantLike, Node, Value

# The fraction of a column's observed width that is added to each end of its range.
DEFAULT_MARGIN = 0.25


class Input(Value):
    """An encrypted input, with the range that the client enforces and the error bound assumes."""

    def __init__(
        self,
        name: str,
        length: int | None = None,
        *,
        minimum: ConstantLike,
        maximum: ConstantLike,
        columns: Sequence[str] | None = None,
        resolution: "ConstantLike | None" = None,
        is_complex: bool = False,
        shape: Sequence[int] | None = None,
    ) -> None:
        """Declare an input.

        Args:
            name: The input's name in the circuit.
            length: The elements per record. By default, what `columns` and the ranges imply.
            minimum: The smallest valid value: one number, or one per element.
            maximum: The largest valid value: one number, or one per element.
            columns: The names by which the columns of a data frame or CSV file are matched. By
                default, the labels of `minimum` or `maximum` if they have any.
            resolution: The number of which valid values are multiples, which comparisons need: one
                number, or one per element. Zero admits any value.
            is_complex: Whether elements are complex. The range then applies to both parts.
            shape: The axes of one record, such as (leads, samples). Records may then be an array of
                shape (record_count, *shape), which is flattened in row-major order.
        """
        names = _convert_column_names(columns)
        bounds = (
            convert_constant(minimum, "minimum", columns=names),
            convert_constant(maximum, "maximum", columns=names),
        )
        if names is None:
            labels = [axis for bound in bounds for axis in bound.axis_labels if axis is not None]
            if labels and all(isinstance(label, str) for label in labels[0]):
                names = tuple(labels[0])
        # A complex element has two columns, but one range.
        element_names = None if is_complex else names
        lower, upper = (bound.align(element_names) for bound in bounds)
        if length is None and shape is not None:
            length = math.prod(shape)
        if length is None:
            length = max(lower.size, upper.size, len(names or ()) // (2 if is_complex else 1))
        length = operator.index(length)
        fields = {"name": name, "length": length, "min": lower.tolist(), "max": upper.tolist()}
        if names is not None:
            fields["columns"] = list(names)
        steps = convert_constant(
            0 if resolution is None else resolution, "resolution", columns=names
        )
        self.resolution = steps.align(element_names)
        if self.resolution.any():
            fields["resolution"] = self.resolution.tolist()
        if is_complex:
            fields["type"] = "complex"
        if shape is not None:
            fields["shape"] = list(map(operator.index, shape))
        super().__init__(Node("input", (), length, fields, element_names))
        self.name = name
        self.columns = names
        self.fields = fields
        self.minimum = lower
        self.maximum = upper

    @classmethod
    def from_samples(
        cls,
        name: str,
        samples: Records,
        *,
        margin: float = DEFAULT_MARGIN,
        columns: Sequence[str] | None = None,
        resolution: "ConstantLike | None" = None,
    ) -> "Input":
        """Declare a real input whose ranges are those of `samples`, widened by `margin`.

        The ranges become part of the circuit, which the service can read, so they are rounded
        outward to about a tenth of their width. A table's column names are the default `columns`.
        """
        names = _convert_column_names(columns)
        table = open_table(samples, "samples")
        if table is None:
            matrix = convert_numbers(samples, "samples")
        elif table.is_single_row:
            raise InvalidCircuitError(
                "samples has one dimension, expected a table with a row per sample"
            )
        elif names is not None:
            matrix = table.read_columns(match_columns(names, table.column_labels, "samples"))
        else:
            matrix = table.read_all_columns()
            names = _convert_column_names(find_column_names(table.column_labels))
        lower, upper = estimate_ranges(matrix, margin)
        return cls(name, minimum=lower, maximum=upper, columns=names, resolution=resolution)


def find_column_names(labels: list[Any]) -> list[str] | None:
    """Return the names that the column `labels` of samples give, or None if they are numbers."""
    if all(isinstance(label, int | np.integer) for label in labels):
        check_positional_labels({"samples": labels})
        return None
    return list(map(str, labels))


def estimate_ranges(matrix: Floats, margin: float) -> tuple[Floats, Floats]:
    """Return the minimum and maximum of each column, widened by `margin` and rounded outward."""
    if matrix.ndim != 2 or matrix.size == 0 or np.isnan(matrix).all(axis=0).any():
        raise InvalidCircuitError(
            f"samples of shape {matrix.shape} must be a matrix with a number in each column"
        )
    if matrix.dtype.kind == "c" or np.isinf(matrix).any():
        raise InvalidCircuitError("samples must be finite real numbers")
    if np.isin(matrix, _core.MISSING_INTEGERS).any():
        raise InvalidCircuitError(
            f"samples has {np.nanmin(matrix):.0f}, which is no number, but an integer NA of R or a "
            "NaT; pass a missing value as NaN, in a column of doubles"
        )
    if not 0 <= margin < math.inf:
        raise InvalidCircuitError(f"margin is {margin}, expected a finite number of at least 0")
    lower, upper = np.nanmin(matrix, axis=0), np.nanmax(matrix, axis=0)
    widths = np.where(upper > lower, upper - lower, np.maximum(np.abs(upper), 1))
    ranges = np.array(
        list(map(_round_outward, lower - margin * widths, upper + margin * widths, widths))
    )
    return ranges[:, 0], ranges[:, 1]


def _round_outward(lower: float, upper: float, width: float) -> tuple[float, float]:
    """Round to multiples of the greatest 1, 2 or 5 times a power of 10 within `width` / 10."""
    power = Fraction(10) ** (math.floor(math.log10(width)) - 1)
    step = power * max(
        factor for factor in (1, 2, 5) if factor == 1 or 10 * factor * power <= width
    )
    return (
        float(math.floor(Fraction(lower) / step) * step),
        float(math.ceil(Fraction(upper) / step) * step),
    )


def _convert_column_names(columns: Sequence[str] | None) -> tuple[str, ...] | None:
    if isinstance(columns, str | set | frozenset):
        raise InvalidCircuitError(
            f"columns is a {type(columns).__name__}, expected a sequence of names"
        )
    return None if columns is None else tuple(columns)
