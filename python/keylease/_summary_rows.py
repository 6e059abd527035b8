"""Refusal of tables with a row of totals or averages, by the labels that refuse a CSV file."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from keylease import _core
from keylease._numbers import NUMERIC_KINDS, list_cells
from keylease._tables import Table
from keylease.errors import InvalidInputError


def check_summary_labels(
    table: Table, input_columns: Sequence[str], description: str, *, is_per_batch: bool
) -> None:
    """Refuse `table` if its index, or a first column that is no input, has a summary's label.

    `input_columns` is empty if the table is read by position, and so has only inputs.
    """
    if table.is_single_row:
        return
    for cells in _list_label_columns(table, input_columns):
        row_index = _core.find_summary_label(cells, is_per_batch)
        if row_index is not None and len(cells) > 1:
            raise InvalidInputError(
                f"row index {row_index} of {description} has the label {cells[row_index]!r}, so it "
                "may be a summary or a record; remove the summary, or rename the record"
            )


def _list_label_columns(table: Table, input_columns: Sequence[str]) -> Iterator[list[Any]]:
    if (index := table.row_index) is not None:
        for level in range(index.nlevels):
            if not _is_numeric(labels := index.get_level_values(level)):
                yield labels.tolist()
    first_label = str(table.column_labels[0])
    if not input_columns or _core.count_matching_columns(list(input_columns), [first_label]):
        return
    if _is_numeric(column := table.get_column(0)):
        return
    try:
        yield list_cells(column, first_label)
    except InvalidInputError:
        # A column that is not read may have any type.
        return


def _is_numeric(column: Any) -> bool:
    dtype = getattr(column, "dtype", None)
    return isinstance(dtype, np.dtype) and dtype.kind in NUMERIC_KINDS
