"""Conversion of arrays and data frames to and from the matrices of the C++ library."""

import sys
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, TypeAlias, TypeGuard

import numpy as np
from numpy.typing import ArrayLike, NDArray

from keylease._core import ValueLayout
from keylease.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

Floats: TypeAlias = NDArray[np.float64]
Records: TypeAlias = "ArrayLike | pd.DataFrame"
Inputs: TypeAlias = "Records | Mapping[str, Records]"


def is_data_frame(candidate: object) -> "TypeGuard[pd.DataFrame]":
    """Return whether `candidate` is a pandas data frame, without importing pandas."""
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(candidate, pandas.DataFrame)


def convert_inputs(inputs: Inputs, layouts: Sequence[ValueLayout]) -> dict[str, Floats]:
    """Return one matrix per given input, with one row per record."""
    layouts_by_name = {layout.name: layout for layout in layouts}
    if not isinstance(inputs, Mapping):
        has_named_columns = is_data_frame(inputs) and all(layout.columns for layout in layouts)
        if len(layouts) > 1 and not has_named_columns:
            raise InvalidInputError(f"pass a mapping with the inputs {list(layouts_by_name)}")
        inputs = dict.fromkeys(layouts_by_name, inputs)
    if not inputs.keys() <= layouts_by_name.keys():
        raise InvalidInputError(
            f"the circuit has the inputs {list(layouts_by_name)}, but got {list(inputs)}"
        )
    get_row_labels(inputs)
    return {name: _convert_records(inputs[name], layouts_by_name[name]) for name in inputs}


def get_row_labels(inputs: Inputs) -> "pd.Index[Any] | None":
    """Return the index of the data frames among `inputs`, which must all have the same."""
    candidates = inputs.values() if isinstance(inputs, Mapping) else [inputs]
    indexes = [candidate.index for candidate in candidates if is_data_frame(candidate)]
    if any(not index.equals(indexes[0]) for index in indexes[1:]):
        raise InvalidInputError("the data frames have different indexes; align their rows first")
    return indexes[0] if indexes else None


def select_columns(frame: "pd.DataFrame", columns: Sequence[str]) -> "pd.DataFrame":
    """Return the named columns of `frame` in the given order."""
    labels = list(frame.columns)
    if labels == list(columns):
        return frame
    for column in columns:
        if labels.count(column) != 1:
            raise InvalidInputError(
                f"the data frame has {labels.count(column)} columns named {column!r}, expected 1"
            )
    return frame[list(columns)]


def convert_numbers(records: Records, description: str) -> NDArray[Any]:
    """Return `records` as real or complex numbers, with NaN for each missing value."""
    if is_data_frame(records):
        return _convert_frame(records, description)
    try:
        array = np.asanyarray(records)
    except ValueError as error:
        raise InvalidInputError(f"{description} is not a rectangular array") from error
    if array.dtype.kind not in "biufcO":
        raise InvalidInputError(f"{description} has dtype {array.dtype}, expected numbers")
    try:
        numbers = array.astype(complex if array.dtype.kind == "c" else float, copy=False)
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"{description} has a non-numeric value: {error}") from error
    return np.asarray(np.ma.filled(numbers, np.nan))


def split_elements(columns: Floats, layout: ValueLayout) -> NDArray[Any]:
    """Return one row per record and one real or complex number per element."""
    elements = np.ascontiguousarray(columns).view(np.complex128) if layout.is_complex else columns
    return elements.reshape(-1, layout.length)


def _convert_frame(frame: "pd.DataFrame", description: str) -> NDArray[Any]:
    kinds = [dtype.kind for dtype in frame.dtypes]
    for position, kind in enumerate(kinds):
        if kind in "biufc":
            continue
        for row_index, value in enumerate(frame.iloc[:, position].to_numpy(object, na_value=0)):
            if not hasattr(value, "__float__") or isinstance(value, str):
                raise InvalidInputError(
                    f"row index {row_index}, column {frame.columns[position]!r}: "
                    f"{value!r} in {description} is not a number"
                )
    if "O" in kinds:
        frame = frame.astype(object).where(frame.notna(), np.nan)
    return frame.to_numpy(complex if "c" in kinds else float, na_value=np.nan)


def _convert_records(records: Records, layout: ValueLayout) -> Floats:
    pandas = sys.modules.get("pandas")
    if pandas is not None and isinstance(records, pandas.Series) and layout.length > 1:
        records = records.to_frame().T
    if is_data_frame(records) and layout.columns:
        records = select_columns(records, layout.columns)
    description = f"input {layout.name!r}"
    array = convert_numbers(records, description)
    if array.ndim == 1:
        array = array[:, np.newaxis] if layout.length == 1 else array[np.newaxis, :]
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
