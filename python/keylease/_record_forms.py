"""The containers and dtypes in which a model reads the same numbers with another meaning.

An entry of an input's "dtype_groups" requires or excludes such forms for some columns. A form is
`CATEGORICAL`, `SPARSE`, `INTEGER_ARRAY`, the name of the columns' common dtype, or the result of
`describe_column_form`.
"""

import sys
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from keylease._numbers import find_numeric_dtype, is_instance_of, is_plain_array
from keylease._tables import Table
from keylease.errors import InvalidInputError

CATEGORICAL = "categorical columns"
SPARSE = "sparse columns"
INTEGER_ARRAY = "an array of integers"
# The circuit language requires a floating-point type first.
_REQUIRED_PREFIX = "float64 in "
_EXCLUDED_PREFIX = _REQUIRED_PREFIX + "anything but "
_SEPARATOR = " or "


def describe_required_form(form: str) -> str:
    """Return the "dtype" of a group whose columns must have `form`."""
    return _REQUIRED_PREFIX + form


def describe_excluded_forms(forms: Iterable[str]) -> str:
    """Return the "dtype" of a group whose columns must have none of `forms`."""
    return _EXCLUDED_PREFIX + _SEPARATOR.join(forms)


def describe_column_form(dtype_name: str) -> str:
    """Return the form of columns of which at least one has that dtype."""
    return f"a column of {dtype_name}"


def is_form_rule(dtype: str) -> bool:
    """Return whether the "dtype" of a group requires or excludes forms."""
    return dtype.startswith(_REQUIRED_PREFIX)


def is_frame(records: Any) -> bool:
    """Return whether `records` is a data frame of pandas, Polars or Arrow."""
    return (
        is_instance_of(records, "pandas", "DataFrame")
        or is_instance_of(records, "polars", "DataFrame")
        or is_instance_of(records, "pyarrow", "Table", "RecordBatch")
    )


def is_categorical(column: Any) -> bool:
    """Return whether a table's `column` stores codes with their categories."""
    dtype = getattr(column, "dtype", None)
    arrow_type = getattr(dtype, "pyarrow_dtype", None)
    if is_instance_of(column, "pyarrow", "Array", "ChunkedArray"):
        arrow_type = column.type
    if arrow_type is not None:
        return bool(sys.modules["pyarrow"].types.is_dictionary(arrow_type))
    return is_instance_of(dtype, "pandas", "CategoricalDtype") or is_instance_of(
        dtype, "polars", "Categorical", "Enum"
    )


def check_form(
    rule: str, records: Any, table: Table | None, indexes: Sequence[int], description: str
) -> None:
    """Refuse `records` unless their columns at `indexes` have a form that `rule` allows."""
    if table is not None and not is_frame(records):
        # No model takes mappings or named rows. As in a CSV file, their cells are plain values.
        return
    forms = _list_forms(records, table, indexes)
    if rule.startswith(_EXCLUDED_PREFIX):
        excluded = forms.intersection(rule.removeprefix(_EXCLUDED_PREFIX).split(_SEPARATOR))
        if excluded:
            raise InvalidInputError(
                f"{description} is given as {min(excluded)}, which the model reads otherwise than "
                "the samples; pass dense float64, or convert it with these records as samples"
            )
    elif (form := rule.removeprefix(_REQUIRED_PREFIX)) not in forms:
        raise InvalidInputError(
            f"{description} is not given as {form}, so the model reads it otherwise than the "
            "samples; pass their container and dtypes, or convert it with these records as samples"
        )


def _list_forms(records: Any, table: Table | None, indexes: Sequence[int]) -> set[str]:
    if table is None:
        is_list = is_plain_array(records) and not isinstance(records, np.ndarray)
        dtype = find_numeric_dtype(np.asarray(records) if is_list else records)
        if dtype is None:
            return set()
        forms = {dtype.name, describe_column_form(dtype.name)}
        return forms | {INTEGER_ARRAY} if dtype.kind in "iu" else forms
    columns = list(map(table.get_column, indexes))
    forms = {CATEGORICAL} if any(map(is_categorical, columns)) else set()
    if any(
        is_instance_of(getattr(item, "dtype", None), "pandas", "SparseDtype") for item in columns
    ):
        forms.add(SPARSE)
    # `np.dtype(None)` is float64.
    dtypes = {np.dtype(find_numeric_dtype(column)) for column in columns}
    forms |= {describe_column_form(dtype.name) for dtype in dtypes}
    return forms | {np.result_type(*dtypes).name}
