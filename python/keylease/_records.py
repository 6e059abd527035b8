"""Conversion of records to and from the matrices of the C++ library."""

import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from keylease import _core
from keylease._core import ValueLayout
from keylease._numbers import (
    NUMERIC_KINDS,
    SEQUENCE_TYPES,
    Floats,
    Numbers,
    convert_numbers,
    convert_pandas_column,
    is_instance_of,
)
from keylease._tables import (
    RowIndex,
    Table,
    get_common_index,
    has_column,
    match_columns,
    open_table,
)
from keylease.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

Records: TypeAlias = "ArrayLike | pd.DataFrame | Mapping[str, Any] | Sequence[Mapping[str, Any]]"
Inputs: TypeAlias = "Records | Mapping[str, Records]"


@dataclass(frozen=True)
class ConvertedInputs:
    """One matrix per given input, with one row per record, and the labels of those rows."""

    matrices: dict[str, Floats]
    row_index: "RowIndex | None"


def convert_inputs(inputs: Inputs, layouts: Sequence[ValueLayout]) -> ConvertedInputs:
    """Match `inputs` to the circuit's: by label where both have labels, and else by position."""
    all_columns = [column for layout in layouts for column in layout.columns]
    matrices = {}
    row_indexes = []
    positional_labels = {}
    for layout, records in _assign_records(inputs, layouts):
        description = f"input {layout.name!r}"
        table = _open_records(records, layout, description)
        if table is None:
            numbers = convert_numbers(records, description)
        elif layout.columns:
            indexes = match_columns(layout.columns, table.column_labels, description, all_columns)
            numbers = table.read_columns(indexes)
        else:
            positional_labels[description] = table.column_labels
            numbers = table.read_all_columns()
        matrices[layout.name] = _shape_matrix(numbers, layout, description)
        row_indexes.append(None if table is None else table.row_index)
    check_positional_labels(positional_labels)
    return ConvertedInputs(matrices, get_common_index(row_indexes))


def split_elements(columns: Floats, length: int, is_complex: bool) -> NDArray[Any]:
    """Return one row per record and one real or complex number per element."""
    elements = np.ascontiguousarray(columns).view(np.complex128) if is_complex else columns
    return elements.reshape(-1, length)


def _assign_records(inputs: Any, layouts: Sequence[ValueLayout]) -> list[tuple[ValueLayout, Any]]:
    names = [layout.name for layout in layouts]
    has_named_columns = all(layout.columns for layout in layouts)
    if isinstance(inputs, Mapping):
        if inputs.keys() <= set(names):
            return [(layout, inputs[layout.name]) for layout in layouts if layout.name in inputs]
        if not has_named_columns or not has_column(list(inputs), layouts[0].columns[0]):
            raise InvalidInputError(f"the circuit has the inputs {names}, but got {list(inputs)}")
    elif len(layouts) > 1 and not (has_named_columns and open_table(inputs, "the table")):
        raise InvalidInputError(f"pass a mapping with the inputs {names}")
    return [(layout, inputs) for layout in layouts]


def _open_records(records: Any, layout: ValueLayout, description: str) -> Table | None:
    first_row = records[0] if type(records) in SEQUENCE_TYPES and len(records) > 0 else records
    if isinstance(first_row, Mapping) and not layout.columns:
        raise InvalidInputError(
            f"{description} has no column names to match a mapping with; declare its columns, or "
            "pass an array"
        )
    is_pandas_series = is_instance_of(records, "pandas", "Series")
    if layout.length > 1 or not (is_pandas_series or is_instance_of(records, "polars", "Series")):
        return open_table(records, description)
    # For an input of length 1 a series is a column, unless its index names the input's column.
    name = records.name if isinstance(records.name, str) and records.name else None
    if is_pandas_series and layout.columns and records.index.dtype.kind not in NUMERIC_KINDS + "mM":
        if not has_column([name], layout.columns[0]):
            if has_column(records.index.tolist(), layout.columns[0]):
                return open_table(records, description)
        elif records.index.to_flat_index().isin([name]).any():
            raise InvalidInputError(
                f"{description}: both the name and the index of the series have {name!r}, so it "
                "may be a column or a record; pass a data frame"
            )
    convert = convert_pandas_column if is_pandas_series else convert_numbers
    column = convert(records, description)[:, np.newaxis]
    return Table(
        [name] if name and len(layout.columns) == 1 else layout.columns or [0],
        lambda _indexes: column,
        records.index if is_pandas_series else None,
    )


def check_positional_labels(labels_by_input: Mapping[str, list[Any]]) -> None:
    """Refuse labels which show that the columns of inputs without names are out of order."""
    for description, labels in labels_by_input.items():
        if all(isinstance(label, str) for label in labels):
            _core.check_column_order(labels)
        elif all(isinstance(label, int | np.integer) for label in labels) and labels != sorted(
            labels
        ):
            raise InvalidInputError(
                f"{description} is matched by position, but its numbered columns are not in "
                "ascending order; sort them, or pass an array"
            )
    for first, second in itertools.combinations(labels_by_input, 2):
        labels, other_labels = labels_by_input[first], labels_by_input[second]
        if labels != other_labels and set(labels) == set(other_labels):
            raise InvalidInputError(
                f"{first} and {second} are matched by position, but have the same columns in "
                "different orders; reorder them, or declare the inputs' columns"
            )


def _shape_matrix(array: Numbers, layout: ValueLayout, description: str) -> Floats:
    if array.ndim <= 1:
        array = array.reshape(-1, 1) if layout.length == 1 else array.reshape(1, array.size)
    if array.dtype.kind == "c" and not layout.is_complex:
        raise InvalidInputError(f"{description} is real, but got complex numbers")
    if array.ndim == 2 and layout.is_complex and array.shape[1] == layout.length:
        return np.ascontiguousarray(array, np.complex128).view(np.float64)
    column_count = layout.length * (2 if layout.is_complex else 1)
    if array.ndim != 2 or array.shape[1] != column_count or array.dtype.kind == "c":
        raise InvalidInputError(
            f"{description} has shape {array.shape}, expected (record_count, {layout.length})"
        )
    return np.ascontiguousarray(array)
