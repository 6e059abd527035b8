"""Conversion of records to and from the matrices of the C++ library."""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from keylease import _core
from keylease._core import ValueLayout
from keylease._numbers import (
    NUMERIC_KINDS,
    SEQUENCE_TYPES,
    Floats,
    Numbers,
    convert_cell,
    convert_numbers,
    convert_pandas_column,
    describe_common_dtype,
    find_numeric_dtype,
    flatten_records,
    get_container_name,
    is_cell,
    is_instance_of,
    is_pandas_missing,
    is_plain_array,
    list_cells,
)
from keylease._record_forms import check_form, is_form_rule
from keylease._summary_rows import TableReading, check_summary_rows
from keylease._tables import (
    RowIndex,
    Table,
    check_rows,
    copy_index,
    get_common_index,
    has_column,
    match_columns,
    open_matrix,
    open_table,
)
from keylease.errors import InvalidArgumentError, InvalidInputError, VerificationFailedError

if TYPE_CHECKING:
    import pandas as pd

Records: TypeAlias = "ArrayLike | pd.DataFrame | Mapping[str, Any] | Sequence[Mapping[str, Any]]"
Inputs: TypeAlias = "Records | Mapping[str, Records]"
OnInvalid: TypeAlias = Literal["refuse", "skip"]


@dataclass(frozen=True)
class InputSummary:
    """What a result needs of its job's records. The defaults leave it to the home directory."""

    row_index: "RowIndex | None" = None
    skipped: dict[int, str] = field(default_factory=dict)
    unknown_category_counts: dict[str, int] | None = None


@dataclass(frozen=True)
class ConvertedInputs:
    """One matrix per given input, with one row per record.

    Attributes:
        row_index: A copy of the labels of all rows, skipped ones included. It outlives the call.
        skipped: By row index, why a row is not in the matrices.
        may_skip_rows: Whether `on_invalid` is "skip".
        needs_job: False if no record remains, and the result consists of the skipped rows.
        unknown_category_counts: Of the records in the matrices, as in `Result`.
        checksums: Of the matrices, from `convert_job_inputs`. Encryption verifies them.
    """

    matrices: dict[str, Floats]
    row_index: "RowIndex | None"
    skipped: dict[int, str] = field(default_factory=dict)
    may_skip_rows: bool = False
    needs_job: bool = True
    unknown_category_counts: dict[str, int] = field(default_factory=dict)
    checksums: dict[str, int] = field(default_factory=dict)

    def get_summary(self) -> InputSummary:
        return InputSummary(self.row_index, self.skipped, self.unknown_category_counts)


def convert_inputs(
    inputs: Inputs,
    layouts: Sequence[ValueLayout],
    on_invalid: OnInvalid = "refuse",
    *,
    requires_valid_record: bool = True,
    summary_plan: _core.Plan | None = None,
) -> ConvertedInputs:
    """Match `inputs` to the circuit's: by label where both have labels, and else by position.

    With `requires_valid_record`, skipping every record is an error. With `summary_plan`, so is a
    row that may be a summary in a job of that plan.
    """
    if on_invalid not in ("refuse", "skip"):
        raise InvalidArgumentError(f"on_invalid is {on_invalid!r}, expected 'refuse' or 'skip'")
    all_columns = [column for layout in layouts for column in layout.columns]
    matrices = {}
    row_indexes = []
    positional_labels = {}
    # By the identity of the records, which several inputs may share.
    readings: dict[int, list[TableReading]] = {}
    for layout, records in _assign_records(inputs, layouts):
        description = f"input {layout.name!r}"
        # Only a mapping by input says that a series is a column of one of several inputs.
        is_record = records is inputs and _is_series_record(records, layouts)
        table = (
            open_table(records, description)
            if is_record
            else _open_records(records, layout, description)
        )
        if table is None:
            indexes = list(range(_count_columns(layout)))
            _check_precision(records, None, indexes, layout)
            numbers = _read_array(records, layout, on_invalid, description)
        elif layout.columns:
            indexes = match_columns(layout.columns, table.column_labels, description, all_columns)
            numbers = _read_table(table, indexes, layout, on_invalid)
            _check_precision(records, table, indexes, layout)
        else:
            positional_labels[description] = table.column_labels
            indexes = list(range(len(table.column_labels)))
            numbers = _read_table(table, indexes, layout, on_invalid)
            _check_precision(records, table, indexes, layout)
        matrices[layout.name] = _shape_matrix(numbers, layout, description)
        _check_float32_values(matrices[layout.name], layout)
        reading = TableReading(layout, matrices[layout.name], table, indexes)
        readings.setdefault(id(records), []).append(reading)
        row_indexes.append(None if table is None else table.row_index)
    check_positional_labels(positional_labels)
    if summary_plan is not None:
        for group in readings.values():
            check_summary_rows(group, is_per_batch=summary_plan.is_per_batch)
    row_index = get_common_index(row_indexes)
    converted = ConvertedInputs(matrices, None if row_index is None else copy_index(row_index))
    if on_invalid == "skip":
        converted = _skip_invalid_rows(
            converted, layouts, requires_valid_record=requires_valid_record
        )
    counts: dict[str, int] = {}
    for layout in layouts:
        if layout.name in converted.matrices:
            counts |= layout.count_unknown_categories(converted.matrices[layout.name], len(layouts))
    return replace(converted, unknown_category_counts=counts)


def convert_job_inputs(
    inputs: Inputs,
    layouts: Sequence[ValueLayout],
    on_invalid: OnInvalid = "refuse",
    *,
    requires_valid_record: bool = True,
    summary_plan: _core.Plan | None = None,
) -> ConvertedInputs:
    """As `convert_inputs`, but converts twice, so that a flipped bit in either is detected."""

    def convert(plan: _core.Plan | None) -> tuple[ConvertedInputs, dict[str, int]]:
        records = convert_inputs(
            inputs,
            layouts,
            on_invalid,
            requires_valid_record=requires_valid_record,
            summary_plan=plan,
        )
        return records, {
            name: _core.compute_checksum(matrix) for name, matrix in records.matrices.items()
        }

    records, expected_checksums = convert(summary_plan)
    expected_skipped = records.skipped
    # Only one conversion is in memory at a time.
    del records
    records, checksums = convert(None)
    if checksums != expected_checksums or records.skipped != expected_skipped:
        raise VerificationFailedError(
            "two conversions of the records differ; do not modify them until the call returns, or "
            "else test the host's memory"
        )
    return replace(records, checksums=checksums)


def split_elements(columns: Floats, length: int, is_complex: bool) -> NDArray[Any]:
    """Return one row per record and one real or complex number per element."""
    elements = np.ascontiguousarray(columns).view(np.complex128) if is_complex else columns
    return elements.reshape(-1, length)


def _count_columns(layout: ValueLayout) -> int:
    """Return the columns of a record. A complex number counts once."""
    return len(layout.column_kinds) or layout.length


def _read_array(
    records: Any, layout: ValueLayout, on_invalid: OnInvalid, description: str
) -> Numbers:
    check_rows(records, description)
    kinds = set(layout.column_kinds)
    if kinds.isdisjoint(("nullable", "text")) or not is_plain_array(records):
        try:
            return convert_numbers(records, description)
        except InvalidInputError:
            if not is_plain_array(records) or (on_invalid == "refuse" and not kinds):
                raise
    table = open_matrix(records, _count_columns(layout), description)
    return _read_table(table, range(len(table.column_labels)), layout, on_invalid)


def _read_table(
    table: Table, indexes: Sequence[int], layout: ValueLayout, on_invalid: OnInvalid
) -> Numbers:
    """Return the columns at `indexes`. When skipping, a cell that is no number gives infinity."""
    kinds = layout.column_kinds or ["number"] * len(indexes)
    if len(kinds) != len(indexes):
        raise InvalidInputError(
            f"input {layout.name!r} has {len(indexes)} columns, expected {len(kinds)}"
        )

    def get_cells(position: int) -> list[Any]:
        index = indexes[position]
        description = f"column {table.column_labels[index]!r} of input {layout.name!r}"
        return list_cells(table.get_column(index), description)

    def read_numbers(positions: Sequence[int]) -> Numbers:
        try:
            return table.read_columns([indexes[position] for position in positions])
        except InvalidInputError:
            if layout.is_complex or (on_invalid == "refuse" and not layout.column_kinds):
                raise
        columns = []
        for position in positions:
            cells = get_cells(position)
            columns.append(_convert_cells(cells, layout, position, has_categories=False))
            if on_invalid == "refuse" and np.isinf(columns[-1]).any():
                row_index = int(np.isinf(columns[-1]).argmax())
                raise InvalidInputError(
                    f"row index {row_index}, column {table.column_labels[indexes[position]]!r} of "
                    f"input {layout.name!r}: {cells[row_index]!r:.80} is not a number"
                )
        return _stack_columns(columns, layout)

    def read_column(position: int) -> Numbers:
        if kinds[position] == "number":
            return read_numbers([position])
        cells = get_cells(position)
        if kinds[position] == "unused":
            return np.zeros(len(cells))
        return _convert_cells(cells, layout, position, has_categories=kinds[position] == "text")

    if set(kinds) <= {"number"}:
        return read_numbers(range(len(kinds)))
    return _stack_columns([read_column(position) for position in range(len(kinds))], layout)


def _check_precision(
    records: Any, table: Table | None, indexes: Sequence[int], layout: ValueLayout
) -> None:
    """Refuse a column that the model reads or rounds otherwise than the circuit does."""

    def describe_column(position: int) -> tuple[str, np.dtype[Any]]:
        description = f"input {layout.name!r}"
        dtype = find_numeric_dtype(records)
        if dtype is None and table is not None:
            description = f"column {table.column_labels[indexes[position]]!r} of {description}"
            dtype = find_numeric_dtype(table.get_column(indexes[position]))
        return description, np.dtype(np.float64) if dtype is None else dtype

    for position in layout.float64_columns:
        description, dtype = describe_column(position)
        if dtype in (np.float16, np.float32):
            raise InvalidInputError(
                f"{description} has dtype {dtype}, on which the model gives other answers than on "
                f"float64; convert the model with samples of {dtype}, or pass float64"
            )
    for positions, expected in layout.dtype_groups:
        if is_form_rule(expected):
            labels = [layout.columns[item] if layout.columns else item for item in positions]
            description = f"input {layout.name!r}, in the columns {labels!s:.200},"
            check_form(expected, records, table, [indexes[item] for item in positions], description)
            continue
        container_names = (
            ["a list" if type(records) in SEQUENCE_TYPES else get_container_name(records)]
            if table is None
            else [get_container_name(table.get_column(indexes[position])) for position in positions]
        )
        dtypes = [describe_column(position)[1] for position in positions]
        if (actual := describe_common_dtype(dtypes, container_names)) != expected:
            raise InvalidInputError(
                f"the model converts {describe_column(positions[0])[0]} and the other columns of "
                f"its step to their common dtype {actual}, on which it gives other answers than on "
                f"{expected}; pass the container and dtypes of the samples, or a table of these "
                "records as samples"
            )


def _check_float32_values(matrix: Floats, layout: ValueLayout) -> None:
    """Refuse a number that the circuit would round to float32, although the model would not."""
    for position in layout.float32_columns:
        values = matrix[:, position]
        with np.errstate(over="ignore", invalid="ignore"):
            is_rounded = np.isfinite(values) & (values.astype(np.float32) != values)
        if is_rounded.any():
            label = layout.columns[position] if layout.columns else position
            raise InvalidInputError(
                f"column {label!r} of input {layout.name!r} has {values[is_rounded][0]}, which is "
                "no float32 as in the samples; convert the model with samples of float64, or pass "
                "float32"
            )


def _stack_columns(columns: Sequence[Any], layout: ValueLayout) -> Numbers:
    if len(lengths := sorted(set(map(len, columns)))) > 1:
        raise InvalidInputError(f"input {layout.name!r} has columns of the lengths {lengths}")
    return np.column_stack(columns)


def _convert_cells(
    cells: list[Any], layout: ValueLayout, column_index: int, *, has_categories: bool
) -> Floats:
    """Among categories, a number matches the text that a CSV file has for it."""
    values = np.empty(len(cells))
    # By text, and whether that is the text of a number.
    row_indexes: dict[tuple[str, bool], list[int]] = {}
    # To an encoder of texts that distinguishes None from NaN, pd.NA is neither.
    rejects_pandas_missing = has_categories and column_index in layout.distinct_null_columns
    for row_index, cell in enumerate(cells):
        if isinstance(cell, str):
            row_indexes.setdefault((cell, False), []).append(row_index)
            continue
        if rejects_pandas_missing and is_pandas_missing(cell):
            values[row_index] = _core.AMBIGUOUS_CELL
            continue
        values[row_index] = number = _core.NULL_CELL if cell is None else convert_cell(cell)
        if math.isinf(number):
            values[row_index] = math.inf
        elif has_categories and not math.isnan(number):
            row_indexes.setdefault((str(cell).removesuffix(".0"), True), []).append(row_index)
    # A surrogate stands for an undecodable byte, and stays invalid UTF-8.
    texts = [(text.encode(errors="surrogatepass"), is_number) for text, is_number in row_indexes]
    converted = layout.convert_texts(column_index, texts)
    for indexes, value in zip(row_indexes.values(), converted, strict=True):
        values[indexes] = value
    return values


def _skip_invalid_rows(
    records: ConvertedInputs, layouts: Sequence[ValueLayout], *, requires_valid_record: bool
) -> ConvertedInputs:
    row_counts = {name: len(matrix) for name, matrix in records.matrices.items()}
    _core.check_same_row_count(list(row_counts.items()))
    errors: dict[int, tuple[str, str]] = {}
    for layout in layouts:
        if layout.name in records.matrices:
            errors = layout.find_invalid_rows(records.matrices[layout.name]) | errors
    skipped = {index: "column {}: {}".format(*errors[index]) for index in sorted(errors)}
    has_all_inputs = len(row_counts) == len(layouts)
    if len(skipped) in row_counts.values() and has_all_inputs and not requires_valid_record:
        return ConvertedInputs({}, records.row_index, skipped, may_skip_rows=True, needs_job=False)
    if not skipped:
        return ConvertedInputs(records.matrices, records.row_index, may_skip_rows=True)
    if len(skipped) in row_counts.values():
        raise InvalidInputError(
            "no record is valid, but a job or a statistic of the batch requires one; "
            f"row index 0, {skipped[0]}"
        )
    matrices = {
        name: np.delete(matrix, list(skipped), axis=0) for name, matrix in records.matrices.items()
    }
    return ConvertedInputs(matrices, records.row_index, skipped, may_skip_rows=True)


def _assign_records(inputs: Any, layouts: Sequence[ValueLayout]) -> list[tuple[ValueLayout, Any]]:
    names = [layout.name for layout in layouts]
    has_named_columns = all(layout.columns for layout in layouts)
    if isinstance(inputs, Mapping):
        if inputs.keys() <= set(names):
            _check_input_names(inputs, layouts)
            return [(layout, inputs[layout.name]) for layout in layouts if layout.name in inputs]
        if not has_named_columns or not has_column(list(inputs), layouts[0].columns[0]):
            raise InvalidInputError(f"the circuit has the inputs {names}, but got {list(inputs)}")
    elif len(layouts) > 1 and not (has_named_columns and open_table(inputs, "the table")):
        raise InvalidInputError(f"pass a mapping with the inputs {names}")
    return [(layout, inputs) for layout in layouts]


def _check_input_names(inputs: Mapping[str, Any], layouts: Sequence[ValueLayout]) -> None:
    """Refuse a flat sequence under a key that names both an input of several columns and one."""
    all_columns = [column for layout in layouts for column in layout.columns]
    for layout in layouts:
        records = inputs.get(layout.name, ())
        if (
            len(layout.columns) > 1
            and has_column(all_columns, layout.name)
            and is_plain_array(records)
            and (
                records.ndim == 1 if isinstance(records, np.ndarray) else any(map(is_cell, records))
            )
        ):
            raise InvalidInputError(
                f"{layout.name!r} names both an input and a column, so its numbers may be one "
                f"record or one column; pass all the columns {layout.columns}, or a list of records"
            )


def _is_series_record(records: Any, layouts: Sequence[ValueLayout]) -> bool:
    """Return whether `records`, which all inputs share, is a series with one record."""
    if not is_instance_of(records, "pandas", "Series") or not layouts[0].columns:
        return False
    # Unless its name says that it is a column, an index of texts may be that of a table's row.
    has_name = isinstance(records.name, str) and records.name
    return len(layouts) > 1 or (
        not has_name and any(isinstance(label, str) for label in records.index)
    )


def _open_records(records: Any, layout: ValueLayout, description: str) -> Table | None:
    first_row = records[0] if type(records) in SEQUENCE_TYPES and len(records) > 0 else records
    if isinstance(first_row, Mapping) and not layout.columns:
        raise InvalidInputError(
            f"{description} has no column names to match a mapping with; declare its columns, or "
            "pass an array"
        )
    is_pandas_series = is_instance_of(records, "pandas", "Series")
    if _count_columns(layout) > 1 and (
        (is_instance_of(records, "polars", "Series") and records.name)
        or is_instance_of(records, "pyarrow", "ChunkedArray")
    ):
        raise InvalidInputError(
            f"{description} has {_count_columns(layout)} columns, but got one column of a table; "
            "pass the table, or a list for one record"
        )
    if _count_columns(layout) > 1 or not (
        is_pandas_series or is_instance_of(records, "polars", "Series")
    ):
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
    return Table(
        [name] if name and len(layout.columns) == 1 else layout.columns or [0],
        lambda _indexes: convert(records, description)[:, np.newaxis],
        lambda _index: records,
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
    length = _count_columns(layout)
    if array.ndim <= 1:
        array = array.reshape(-1, 1) if length == 1 else array.reshape(1, array.size)
    elif array.ndim > 2:
        array = flatten_records(array, length, layout.shape, description)
    if array.dtype.kind == "c" and not layout.is_complex:
        raise InvalidInputError(f"{description} is real, but got complex numbers")
    if array.ndim == 2 and layout.is_complex and array.shape[1] == length:
        return np.ascontiguousarray(array, np.complex128).view(np.float64)
    column_count = length * (2 if layout.is_complex else 1)
    if array.ndim != 2 or array.shape[1] != column_count or array.dtype.kind == "c":
        raise InvalidInputError(
            f"{description} has shape {array.shape}, expected (record_count, {length})"
        )
    return np.ascontiguousarray(array)
