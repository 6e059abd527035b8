"""One view of everything that has column labels: data frames, series, mappings and named rows."""

import itertools
import pickle
from collections.abc import Callable, Mapping, Sequence, Sized
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from keylease import _core
from keylease._numbers import (
    NUMERIC_KINDS,
    SEQUENCE_TYPES,
    Numbers,
    convert_numbers,
    convert_pandas_column,
    is_cell,
    is_instance_of,
    is_plain_array,
    list_cells,
)
from keylease.errors import InvalidInputError

if TYPE_CHECKING:
    import pandas as pd

RowIndex: TypeAlias = "pd.Index[Any]"


@dataclass(frozen=True)
class Table:
    """Labelled columns. Only those that are read must be numeric.

    Attributes:
        column_labels: In the table's own order.
        read_columns: Returns the columns at the given indexes as a matrix.
        get_column: Returns the column at the given index, as the table holds it.
        row_index: The row labels, if the table has any.
        is_single_row: Whether it was one labelled vector, such as a series.
    """

    column_labels: list[Any]
    read_columns: Callable[[Sequence[int]], Numbers]
    get_column: Callable[[int], Any]
    row_index: "RowIndex | None" = None
    is_single_row: bool = False

    def read_all_columns(self) -> Numbers:
        return self.read_columns(range(len(self.column_labels)))


def open_table(source: Any, description: str) -> Table | None:
    """Return `source` as a table, or None if it has no labels. A series is one row."""
    if is_instance_of(source, "pandas", "DataFrame"):
        return _open_data_frame(source, description)
    if is_instance_of(source, "polars", "DataFrame"):
        return _open_columns(source.columns, source.get_columns(), description)
    if is_instance_of(source, "pyarrow", "Table", "RecordBatch"):
        return _open_columns(source.schema.names, source.columns, description)
    if isinstance(source, np.ndarray) and source.dtype.names:
        columns = [source[name] for name in source.dtype.names]
        return _open_columns(source.dtype.names, columns, description)
    if row := _split_row(source):
        return _open_columns(*row, description, _make_row_index([source]))
    if type(source) in SEQUENCE_TYPES and len(source) > 0 and _split_row(source[0]):
        return _open_rows(source, description)
    return None


def open_matrix(rows: Any, column_count: int, description: str) -> Table:
    """Return an array or nested sequence, whose cells may have any type, as numbered columns."""
    matrix = _convert_to_objects(rows, description)
    if matrix.ndim == 1:
        matrix = matrix.reshape((-1, 1) if column_count == 1 else (1, -1))
    if matrix.ndim != 2 or matrix.shape[1] != column_count:
        raise InvalidInputError(
            f"{description} has shape {matrix.shape}, expected (record_count, {column_count})"
        )
    return _open_columns(range(column_count), list(matrix.T), description)


def match_columns(
    names: Sequence[Any], labels: Sequence[Any], description: str, other_names: Sequence[str] = ()
) -> list[int]:
    """Return the index in `labels` of each of `names`, by the rules of the command line."""
    try:
        return _core.match_columns(list(map(str, names)), list(map(str, labels)), other_names)
    except InvalidInputError as error:
        raise InvalidInputError(f"{description}: {error}") from None


def match_all_columns(names: Sequence[Any], labels: Sequence[Any], description: str) -> list[int]:
    """As `match_columns`, but refuses a label that is none of `names`."""
    indexes = match_columns(names, labels, description)
    if unmatched := set(range(len(labels))) - set(indexes):
        raise InvalidInputError(f"{description} has the extra label {labels[min(unmatched)]!r}")
    return indexes


def has_column(labels: Sequence[Any], name: str) -> bool:
    """Return whether one of `labels` matches `name`."""
    texts = [label for label in labels if isinstance(label, str)]
    return _core.count_matching_columns([name], texts) > 0


def is_default_labelling(labels: Sequence[Any]) -> bool:
    """Return whether `labels` are 0, 1, 2 and so on, as pandas numbers unlabelled data."""
    return all(
        isinstance(label, int | np.integer) and label == index for index, label in enumerate(labels)
    )


def get_common_index(indexes: Sequence["RowIndex | None"]) -> "RowIndex | None":
    """Return the row labels that all of `indexes` have, apart from those that are None."""
    present = [index for index in indexes if index is not None]
    if any(not index.equals(present[0]) for index in present[1:]):
        raise InvalidInputError(
            "the data frames or series have different indexes; align their rows first"
        )
    return present[0] if present else None


def copy_index(index: "RowIndex") -> "RowIndex":
    """Return an equal index that shares no memory with the caller's arrays."""
    if isinstance(index.dtype, np.dtype):
        return index.copy(deep=True)
    # A deep copy would still share the buffers of Arrow, and the categories of a categorical.
    copied_index: RowIndex = pickle.loads(pickle.dumps(index))
    return copied_index


def check_rows(rows: Any, description: str) -> None:
    """Refuse a sequence whose items have labels, or are the columns of a table."""
    if type(rows) not in SEQUENCE_TYPES:
        return
    for row in {type(row): row for row in rows}.values():
        if not is_cell(row) and not is_plain_array(row):
            raise InvalidInputError(
                f"{description} has an item of type {type(row).__name__}, expected records as "
                "lists, tuples or NumPy arrays; pass columns as a data frame or a dict"
            )


def _convert_to_objects(rows: Any, description: str) -> NDArray[np.object_]:
    """Return an array or nested sequence as an array of cells, with None for each masked one."""
    if isinstance(rows, np.ndarray):
        if rows.dtype.kind in "mM":
            raise InvalidInputError(f"{description} has dtype {rows.dtype}, expected numbers")
        cells = np.array(rows, dtype=object, ndmin=1)
        cells[np.atleast_1d(np.ma.getmaskarray(rows))] = None
        return cells
    check_rows(rows, description)
    items = list_cells(rows, description)
    if all(map(is_cell, items)):
        return np.fromiter(items, object, len(items))
    lists = [list_cells(row, description) for row in items]
    if len(set(map(len, lists))) > 1:
        raise InvalidInputError(f"{description} is not a rectangular array")
    return np.fromiter(itertools.chain.from_iterable(lists), object).reshape(len(lists), -1)


def _split_row(row: Any) -> tuple[Sequence[Any], Sequence[Any]] | None:
    """Return the labels and values of a series, mapping, named tuple or structured scalar."""
    if is_instance_of(row, "pandas", "Series"):
        return list(row.index), list(row)
    if isinstance(row, Mapping):
        return list(row), list(row.values())
    if isinstance(row, tuple) and hasattr(row, "_fields"):
        return row._fields, row
    if isinstance(row, np.void | np.ma.mvoid) and row.dtype.names:
        return row.dtype.names, [row[name] for name in row.dtype.names]
    return None


def _make_row_index(rows: Sequence[Any]) -> "RowIndex | None":
    """Return the names of `rows` if all are named series, as `iterrows` and `loc` give them."""
    if not all(is_instance_of(row, "pandas", "Series") and row.name is not None for row in rows):
        return None
    import pandas as pd

    index: RowIndex = pd.Index([row.name for row in rows])
    return index


def _open_data_frame(frame: "pd.DataFrame", description: str) -> Table:
    labels = list(frame.columns)

    def read_columns(indexes: Sequence[int]) -> Numbers:
        is_whole = list(indexes) == list(range(len(labels)))
        selected = frame if is_whole else frame.iloc[:, list(indexes)]
        if all(
            isinstance(dtype, np.dtype) and dtype.kind in NUMERIC_KINDS for dtype in selected.dtypes
        ):
            is_complex = any(dtype.kind == "c" for dtype in selected.dtypes)
            return selected.to_numpy(complex if is_complex else float)
        return np.column_stack(
            [
                convert_pandas_column(column, f"column {label!r} of {description}")
                for label, column in selected.items()
            ]
        )

    return Table(labels, read_columns, lambda index: frame.iloc[:, index], frame.index)


def _open_columns(
    labels: Sequence[Any],
    columns: Sequence[Any],
    description: str,
    row_index: "RowIndex | None" = None,
) -> Table:
    """Each of `columns` is one number, or one per row."""
    series = [column for column in columns if is_instance_of(column, "pandas", "Series")]

    def read_column(index: int) -> Numbers:
        is_series = is_instance_of(columns[index], "pandas", "Series")
        convert = convert_pandas_column if is_series else convert_numbers
        return convert(columns[index], f"column {labels[index]!r} of {description}")

    def read_columns(indexes: Sequence[int]) -> Numbers:
        arrays = [read_column(index) for index in indexes]
        shapes = sorted({array.shape for array in arrays})
        if len(shapes) != 1 or len(shapes[0]) > 1:
            raise InvalidInputError(
                f"{description} has columns of the shapes {shapes}, expected one number per row"
            )
        return np.column_stack(arrays)

    row_index = get_common_index([row_index, *(column.index for column in series)])
    is_single_row = all(
        isinstance(column, str) or not isinstance(column, Sized) for column in columns
    )
    return Table(list(labels), read_columns, columns.__getitem__, row_index, is_single_row)


def _open_rows(rows: Sequence[Any], description: str) -> Table:
    """Every row must have the labels of the first, in any order."""
    splits = [_split_row(row) or ((), ()) for row in rows]
    labels = list(splits[0][0])
    orders = {tuple(labels): list(range(len(labels)))}
    aligned_rows = []
    for index, (row_labels, values) in enumerate(splits):
        key = tuple(row_labels)
        if key not in orders:
            orders[key] = match_all_columns(labels, key, f"{description}, row index {index}")
        aligned_rows.append([values[column] for column in orders[key]])
    columns = list(zip(*aligned_rows, strict=True))
    return _open_columns(labels, columns, description, _make_row_index(rows))
