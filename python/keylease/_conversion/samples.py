"""The caller's samples and the generated records, in the form that the model takes."""

import math
import sys
from collections.abc import Sequence
from typing import Any

import numpy as np

from keylease._conversion.columns import Columns
from keylease._conversion.containers import (
    cast_cells,
    is_sparse,
    list_categorical_columns,
    list_dtypes,
    select_columns,
    select_rows,
)
from keylease._conversion.features import is_nan
from keylease._numbers import (
    NUMERIC_KINDS,
    convert_numbers,
    get_numpy_dtype,
    is_instance_of,
    is_plain_array,
    list_cells,
)
from keylease._record_forms import is_frame
from keylease._tables import Table, match_columns, open_matrix, open_table
from keylease.errors import InvalidCircuitError

# Of more samples, evenly spaced ones are compared.
_MAX_SAMPLE_COUNT = 10_000


def arrange_samples(columns: Columns, generated: Sequence[Sequence[Any]] = ()) -> Any:
    """Return the samples in their own container and dtypes, with the model's columns in order.

    `generated` has cells for each column, and completes a table that omits some.
    """
    table = open_table(columns.samples, "samples")
    records = (
        _arrange_matrix(columns) if table is None else _arrange_table(columns, table, generated)
    )
    if records.shape[1] != columns.count or records.shape[0] == 0:
        raise InvalidCircuitError(
            f"samples has shape {records.shape}, expected (record_count, {columns.count})"
        )
    row_count = records.shape[0]
    return select_rows(records, range(0, row_count, math.ceil(row_count / _MAX_SAMPLE_COUNT)))


def make_similar_records(cells: Sequence[Sequence[Any]], template: Any) -> Any:
    """Return the columns `cells` in the container and the dtypes of the records `template`."""
    dtypes = list_dtypes(template)
    if not is_frame(template):
        matrix = make_records(cells, dtypes, None)
        return type(template)(matrix) if is_sparse(template) else matrix
    if is_instance_of(template, "pandas", "DataFrame"):
        frame = make_records(cells, dtypes, list(template.columns))
        # scikit-learn reads a frame as a sparse matrix if all the columns that reach a step are.
        sparse_dtypes = {
            label: dtype
            for label, dtype in template.dtypes.items()
            if is_instance_of(dtype, "pandas", "SparseDtype")
        }
        categorical_dtypes = {
            label: _extend_categories(dtype, frame[label])
            for label, dtype in template.dtypes.items()
            if hasattr(dtype, "categories")
        }
        return frame.astype(sparse_dtypes | categorical_dtypes)
    # Their columns of texts and Booleans have no NaN.
    columns = [
        [None if is_nan(cell) else cell for cell in array] if array.dtype == object else array
        for array in map(_make_column, cells, dtypes)
    ]
    categorical_indexes = list_categorical_columns(template)
    if is_instance_of(template, "polars", "DataFrame"):
        frame = type(template)(dict(zip(template.columns, columns, strict=True)), strict=False)
        casts = {template.columns[index]: template.dtypes[index] for index in categorical_indexes}
        return frame.cast(casts, strict=False)
    pyarrow = sys.modules["pyarrow"]
    for index in categorical_indexes:
        dictionary_type = template.schema.types[index]
        values = pyarrow.array(columns[index], dictionary_type.value_type)
        columns[index] = values.dictionary_encode().cast(dictionary_type)
    return pyarrow.table(columns, names=template.column_names)


def _extend_categories(dtype: Any, column: Any) -> Any:
    """Return the categorical pandas `dtype`, with any further values of `column` at its end."""
    others = column[~column.isin(dtype.categories)].dropna().drop_duplicates()
    if others.empty:
        return dtype
    return type(dtype)(dtype.categories.append(sys.modules["pandas"].Index(others)), dtype.ordered)


def make_records(
    cells: Sequence[Sequence[Any]], dtypes: Sequence[Any], names: Sequence[Any] | None
) -> Any:
    """Return the columns `cells` in their `dtypes`, as a pandas frame if they have `names`."""
    arrays = list(map(_make_column, cells, dtypes))
    if names is None:
        return np.column_stack(arrays)
    import pandas as pd

    series = [
        pd.Series(array, dtype=dtype if _is_nullable_number(dtype) else array.dtype)
        for array, dtype in zip(arrays, dtypes, strict=True)
    ]
    return pd.DataFrame(dict(zip(names, series, strict=True)))


def _make_column(cells: Sequence[Any], dtype: Any) -> Any:
    dtype = get_numpy_dtype(dtype)
    has_objects = any(cell is None or isinstance(cell, str) for cell in cells)
    is_numeric = dtype.kind in NUMERIC_KINDS and not has_objects
    return cast_cells(cells, dtype) if is_numeric else np.array(cells, object)


def _is_nullable_number(dtype: Any) -> bool:
    return hasattr(dtype, "numpy_dtype") and dtype.kind in NUMERIC_KINDS


def _arrange_matrix(columns: Columns) -> Any:
    samples: Any = columns.samples
    if is_sparse(samples):
        return samples.tocsr()
    if type(samples) is np.ndarray and samples.dtype.kind in NUMERIC_KINDS:
        matrix = samples
    elif is_plain_array(samples) and np.asarray(samples).dtype.kind in "OU":
        table = open_matrix(samples, columns.count, "samples")
        matrix = np.column_stack(list(map(table.get_column, range(columns.count))))
    else:
        matrix, dtype = convert_numbers(samples, "samples"), np.asarray(samples).dtype
        if dtype.kind == "f" or not np.isnan(matrix).any():
            matrix = matrix.astype(dtype)
    if matrix.ndim < 2 and columns.count > 1:
        return matrix.reshape(1, -1)
    return matrix.reshape(-1, 1) if matrix.ndim < 2 else columns.flatten_samples(matrix)


def _arrange_table(columns: Columns, table: Table, generated: Sequence[Sequence[Any]]) -> Any:
    labels = table.column_labels
    names = labels if columns.names is None else list(columns.names)
    if columns.names is None or names == list(map(str, labels)):
        indexes = dict(enumerate(range(len(names))))
    else:
        present = sorted(columns.list_sampled_columns())
        matches = match_columns([names[index] for index in present], labels, "samples")
        indexes = dict(zip(present, matches, strict=True))
    if is_frame(columns.samples):
        absent = [index for index in range(len(names)) if index not in indexes]
        frame = select_columns(columns.samples, list(indexes.values()))
        frame = _rename_columns(frame, list(map(str, indexes)))
        for index in absent:
            frame = _append_column(frame, str(index), [generated[index][0]] * frame.shape[0])
        return _rename_columns(
            select_columns(frame, np.argsort([*indexes, *absent]).tolist()), names
        )
    arrays = {index: _read_column(table, position) for index, position in indexes.items()}
    row_count = max(map(len, arrays.values()), default=0)
    for index in set(range(len(names))) - set(arrays):
        arrays[index] = _infer_array([generated[index][0]] * row_count)
    ordered = [arrays[index] for index in range(len(names))]
    return make_records(ordered, [array.dtype for array in ordered], names)


def _rename_columns(frame: Any, names: Sequence[Any]) -> Any:
    if is_instance_of(frame, "pandas", "DataFrame"):
        return frame.set_axis(names, axis=1)
    if is_instance_of(frame, "polars", "DataFrame"):
        return frame.rename(dict(zip(frame.columns, names, strict=True)))
    return frame.rename_columns(names)


def _append_column(frame: Any, name: str, cells: list[Any]) -> Any:
    if is_instance_of(frame, "pandas", "DataFrame"):
        array = _infer_array(cells)
        return frame.assign(**{name: sys.modules["pandas"].Series(array, frame.index, array.dtype)})
    if is_instance_of(frame, "polars", "DataFrame"):
        return frame.with_columns(sys.modules["polars"].Series(name, cells))
    return frame.append_column(name, sys.modules["pyarrow"].array(cells))


def _read_column(table: Table, index: int) -> Any:
    column = table.get_column(index)
    if _is_nullable_number(getattr(column, "dtype", None)):
        return sys.modules["pandas"].array(column)
    array = _infer_array(list_cells(column, f"column {table.column_labels[index]!r} of samples"))
    dtype = get_numpy_dtype(getattr(column, "dtype", None))
    is_same_kind = dtype.kind in NUMERIC_KINDS and dtype.kind == array.dtype.kind
    return array.astype(dtype) if is_same_kind else array


def _infer_array(cells: list[Any]) -> Any:
    has_text = any(isinstance(cell, str) for cell in cells)
    return np.array(cells, object if has_text else None)
