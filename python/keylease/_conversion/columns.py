"""The columns that a model reads, and their ranges."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from keylease._constants import convert_constant
from keylease._conversion.containers import is_sparse
from keylease._numbers import Floats, convert_numbers, flatten_records, is_plain_array
from keylease._records import Records, check_positional_labels
from keylease._tables import (
    has_column,
    is_default_labelling,
    match_columns,
    open_matrix,
    open_table,
)
from keylease.errors import InvalidCircuitError
from keylease.inputs import find_column_names
from keylease.values import ConstantLike

_RANGE_REQUEST = "pass either samples, or both minimum and maximum"


@dataclass(frozen=True)
class Columns:
    """The columns that a model was fitted on, and the caller's description of their values.

    Attributes:
        names: None if they are matched by position.
        shape: The axes of one record, or empty if it has only one.
        has_positional_model: Whether the model reads its columns by position, so that a record has
            all of them, also where the samples give them names.
    """

    count: int
    names: Sequence[str] | None
    samples: "Records | None"
    margin: float
    minimum: "ConstantLike | None"
    maximum: "ConstantLike | None"
    shape: Sequence[int] = ()
    has_positional_model: bool = False

    def __post_init__(self) -> None:
        has_bounds = [self.minimum is not None, self.maximum is not None]
        if any(has_bounds) and (self.samples is not None or not all(has_bounds)):
            raise InvalidCircuitError(_RANGE_REQUEST)

    def read_samples(self, indexes: Sequence[int]) -> Floats:
        """Return these columns of the samples. The other columns need not be numbers."""
        if is_sparse(self.samples):
            sparse_samples: Any = self.samples
            self._check_count(sparse_samples.shape[1])
            return convert_numbers(sparse_samples.tocsc()[:, list(indexes)].toarray(), "samples")
        table = open_table(self.samples, "samples")
        if table is None:
            if not is_plain_array(self.samples) or np.asarray(self.samples).dtype.kind not in "OU":
                matrix = np.atleast_1d(convert_numbers(self.samples, "samples"))
                matrix = self.flatten_samples(matrix)
                self._check_count(matrix.shape[-1])
                return matrix[..., indexes]
            table = open_matrix(self.samples, self.count, "samples")
        elif self.names is not None:
            names = self.get_names(indexes) or ()
            return table.read_columns(match_columns(names, table.column_labels, "samples"))
        self._check_count(len(table.column_labels))
        check_positional_labels({"samples": table.column_labels})
        return table.read_columns(indexes)

    def flatten_samples(self, samples: NDArray[Any]) -> NDArray[Any]:
        """Return an array of samples with at most two axes."""
        if samples.ndim <= 2:
            return samples
        return flatten_records(samples, self.count, self.shape, "samples")

    def list_sampled_columns(self) -> set[int]:
        """Return the columns that have samples. A table may omit those that need no range."""
        table = open_table(self.samples, "samples")
        if table is None or self.names is None:
            return set() if self.samples is None else set(range(self.count))
        labels = list(map(str, table.column_labels))
        return {
            index
            for index, name in enumerate(self.names)
            if name in labels or has_column(labels, name)
        }

    def read_bounds(self, indexes: Sequence[int]) -> tuple[Floats, Floats]:
        """Return the caller's minimum and maximum of these columns."""
        if self.minimum is None or self.maximum is None:
            raise InvalidCircuitError(_RANGE_REQUEST)
        return (
            self._read_bound(self.minimum, "minimum", indexes),
            self._read_bound(self.maximum, "maximum", indexes),
        )

    def find_given_ranges(self, indexes: Sequence[int]) -> dict[int, tuple[float, float]]:
        """Return the caller's range of those columns that have one. An end may be infinite."""
        if self.minimum is None or self.maximum is None:
            return {}
        lower = self._find_given_bounds(self.minimum, "minimum", indexes)
        upper = self._find_given_bounds(self.maximum, "maximum", indexes)
        return {
            index: (lower.get(index, -math.inf), upper.get(index, math.inf))
            for index in indexes
            if index in lower or index in upper
        }

    def get_names(self, indexes: Sequence[int]) -> list[str] | None:
        return None if self.names is None else [self.names[index] for index in indexes]

    def _find_given_bounds(
        self, source: ConstantLike, description: str, indexes: Sequence[int]
    ) -> dict[int, float]:
        """A bound with labels may omit the columns that need no range."""
        table = open_table(source, description)
        if table and self.names is not None and not is_default_labelling(table.column_labels):
            labels = list(map(str, table.column_labels))
            named = [index for index in indexes if has_column(labels, self.names[index])]
            # Where no range is left out, an extra label cannot be a misspelled one.
            for label in labels if len(named) < len(indexes) else ():
                if not has_column(self.names, label):
                    raise InvalidCircuitError(
                        f"{description} has the label {label!r}, which is no column of the model"
                    )
            indexes = named
        if not indexes:
            return {}
        bounds = self._read_bound(source, description, indexes)
        return dict(zip(indexes, bounds.tolist(), strict=True))

    def _read_bound(self, source: ConstantLike, description: str, indexes: Sequence[int]) -> Floats:
        names = self.get_names(indexes)
        constant = convert_constant(source, description, columns=names)
        bound = constant.align(names)
        if constant.get_names(-1) is None and bound.size != 1:
            self._check_count(bound.size)
            return bound[indexes]
        return np.broadcast_to(bound, len(indexes))

    def _check_count(self, column_count: int) -> None:
        if column_count != self.count:
            raise InvalidCircuitError(
                f"the ranges have {column_count} columns, expected {self.count}"
            )


def find_sample_names(samples: "Records | None", column_count: int) -> list[str] | None:
    """Return the column names of `samples`, for a model that reads its columns by position."""
    table = open_table(samples, "samples")
    names = None if table is None else find_column_names(table.column_labels)
    if names is not None and len(names) != column_count:
        raise InvalidCircuitError(
            f"samples has {len(names)} columns, but the model has {column_count}"
        )
    return names
