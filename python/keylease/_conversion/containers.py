"""The arrays, frames and sparse matrices that a model's steps take and return."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from keylease._numbers import (
    Floats,
    find_numeric_dtype,
    get_container_name,
    get_numpy_dtype,
    is_instance_of,
    is_pandas_missing,
)
from keylease._record_forms import is_categorical, is_frame


def is_sparse(records: Any) -> bool:
    return is_instance_of(records, "scipy.sparse", "spmatrix", "sparray")


def convert_to_array(records: Any) -> NDArray[Any]:
    return np.asarray(records.toarray() if is_sparse(records) else records)


def convert_to_dense(records: Any) -> Floats:
    array = convert_to_array(records)
    if array.dtype == object:
        array = np.where(np.vectorize(is_pandas_missing, [bool])(array), np.nan, array)
    return array.astype(np.float64)


def select_rows(records: Any, indexes: Sequence[int]) -> Any:
    return records.take(list(indexes)) if _is_pandas_or_arrow(records) else records[list(indexes)]


def select_columns(records: Any, indexes: Sequence[int]) -> Any:
    if is_instance_of(records, "pandas", "DataFrame"):
        return records.iloc[:, list(indexes)]
    if is_instance_of(records, "pyarrow", "Table", "RecordBatch"):
        return records.select(list(indexes))
    return records[:, list(indexes)]


def list_dtypes(records: Any) -> list[Any]:
    """Return the NumPy or pandas dtype of each column."""
    if is_instance_of(records, "pandas", "DataFrame"):
        return list(records.dtypes)
    if is_frame(records):
        return list(map(_get_column_dtype, _list_columns(records)))
    return [records.dtype] * int(records.shape[1])


def list_container_names(records: Any) -> list[str]:
    if is_instance_of(records, "pandas", "DataFrame"):
        return [get_container_name(column) for _, column in records.items()]
    return (
        list(map(get_container_name, _list_columns(records)))
        if is_frame(records)
        else [""] * records.shape[1]
    )


def list_categorical_columns(records: Any) -> list[int]:
    """Return the indexes of the columns that store codes with their categories."""
    if is_instance_of(records, "pandas", "DataFrame"):
        columns = [column for _, column in records.items()]
    else:
        columns = _list_columns(records) if is_frame(records) else []
    return [index for index, column in enumerate(columns) if is_categorical(column)]


def get_float_type(dtype: Any) -> type[np.floating[Any]]:
    """Return the type in which scikit-learn computes with values of `dtype`."""
    dtype = get_numpy_dtype(dtype)
    float_type: type[np.floating[Any]] = dtype.type if dtype.kind == "f" else np.float64
    return float_type


def cast_cells(cells: Sequence[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return the nearest values of a numeric `dtype`. Another cell replaces a missing integer."""
    numbers = np.array(cells, np.float64)
    if dtype.kind != "f":
        lower, upper = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
        numbers[np.isnan(numbers)] = next(iter(numbers[~np.isnan(numbers)]), 0)
        numbers = numbers.round().clip(max(lower, -(2**53)), min(upper, 2**53))
    with np.errstate(over="ignore"):
        return numbers.astype(dtype)


def _list_columns(frame: Any) -> Any:
    return frame.get_columns() if hasattr(frame, "get_columns") else frame.columns


def _get_column_dtype(column: Any) -> np.dtype[Any]:
    """An array of integers with a null has floats, but the column's dtype must not vary by row."""
    dtype = find_numeric_dtype(column)
    return dtype if dtype is not None and dtype.kind in "iu" else np.asarray(column).dtype


def _is_pandas_or_arrow(records: Any) -> bool:
    return is_frame(records) and not is_instance_of(records, "polars", "DataFrame")
