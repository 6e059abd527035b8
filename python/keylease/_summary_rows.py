"""Passes a table to the check that also refuses a CSV file with a row of totals or averages."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

from keylease import _core
from keylease._core import ValueLayout
from keylease._numbers import Floats, convert_cell, find_numeric_dtype, is_instance_of, list_cells
from keylease._tables import Table
from keylease.errors import InvalidInputError

# Bounds the time for a wide table. The labels of rows are in its first columns.
_MAX_UNREAD_COLUMN_COUNT = 8

_Column: TypeAlias = tuple[list[str] | Floats, ValueLayout | None, int]


@dataclass(frozen=True)
class TableReading:
    """What one input has read.

    Attributes:
        table: None for an array.
        column_indexes: For each column of `matrix`, its index in `table`.
    """

    layout: ValueLayout
    matrix: Floats
    table: Table | None
    column_indexes: Sequence[int]


def check_summary_rows(readings: Sequence[TableReading], *, is_per_batch: bool) -> None:
    """Refuse the table that all of `readings` share if one of its rows may be a summary."""
    table, row_count = readings[0].table, len(readings[0].matrix)
    if row_count < 2 or (table is None and not is_per_batch):
        return
    index = None if table is None else table.row_index
    levels = [] if index is None else map(index.get_level_values, range(index.nlevels))
    index_columns: list[_Column] = [
        (_format_cells(level.tolist()), None, 0)
        for level in levels
        if find_numeric_dtype(level) is None
    ]
    columns = _list_columns(readings) if is_per_batch else _list_first_label(readings)
    try:
        _core.check_summaries(index_columns + columns, len(index_columns), row_count, is_per_batch)
    except InvalidInputError as error:
        raise InvalidInputError(f"input {readings[0].layout.name!r}: {error}") from None


def _list_columns(readings: Sequence[TableReading]) -> list[_Column]:
    table = readings[0].table
    columns: dict[tuple[int, int], _Column] = {}
    for reading in readings:
        kinds = reading.layout.column_kinds or ["number"] * reading.matrix.shape[1]
        # A column of complex numbers has two parts.
        part_count = len(kinds) // len(reading.column_indexes)
        for position, kind in enumerate(kinds):
            key = (reading.column_indexes[position // part_count], position % part_count)
            if kind in ("number", "nullable"):
                columns[key] = (reading.matrix, None, position)
            elif kind == "text" and (cells := _read_cells(readings[0], key[0])):
                columns[key] = (cells, reading.layout, position)
    column_count = 0 if table is None else len(table.column_labels)
    unread_indexes = [index for index in range(column_count) if (index, 0) not in columns]
    for index in unread_indexes[:_MAX_UNREAD_COLUMN_COUNT]:
        if cells := _read_cells(readings[0], index):
            columns[index, 0] = (cells, None, 0)
    return [columns[key] for key in sorted(columns)]


def _list_first_label(readings: Sequence[TableReading]) -> list[_Column]:
    """Return the table's first column if it may have texts."""
    table = readings[0].table
    if table is None or find_numeric_dtype(table.get_column(0)) is not None:
        return []
    layout, position = None, 0
    for reading in readings:
        if 0 in reading.column_indexes:
            layout, position = reading.layout, reading.column_indexes.index(0)
    if layout is not None and layout.column_kinds[position : position + 1] != ["text"]:
        layout = None
    cells = _read_cells(readings[0], 0)
    return [(cells, layout, position)] if cells else []


def _read_cells(reading: TableReading, column_index: int) -> list[str] | None:
    """A column that is not read may have any type and length."""
    if reading.table is None:
        return None
    column = reading.table.get_column(column_index)
    try:
        # Iterating over a series is several times slower.
        is_series = is_instance_of(column, "pandas", "Series")
        cells = column.tolist() if is_series else list_cells(column, "a column")
    except InvalidInputError:
        return None
    return _format_cells(cells) if len(cells) == len(reading.matrix) else None


def _format_cells(cells: list[Any]) -> list[str]:
    def format_cell(cell: Any) -> str:
        if isinstance(cell, str):
            return cell
        return "" if math.isnan(convert_cell(cell)) else str(cell).removesuffix(".0")

    types = set(map(type, cells))
    if types <= {int, float}:
        # Several times faster than `format_cell`, with the same texts.
        return ["" if text == "nan" else text.removesuffix(".0") for text in map(str, cells)]
    return cells if types == {str} else list(map(format_cell, cells))
