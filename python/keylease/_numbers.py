"""Conversion of unlabelled values to arrays, from an explicit list of types.

NumPy converts almost any object, and drops its mask, unit, labels or imaginary part. Here every
type that is not listed is refused.
"""

import array
import itertools
import math
import sys
from collections import deque
from collections.abc import Iterable, Mapping, Sequence, Sized
from decimal import Decimal
from fractions import Fraction
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from keylease.errors import InvalidInputError

Floats: TypeAlias = NDArray[np.float64]
# Of dtype float64 or complex128, with NaN for each missing value.
Numbers: TypeAlias = NDArray[Any]

NUMERIC_KINDS = "biufc"
_REAL_TYPES = (int, float, Decimal, Fraction, np.bool_, np.integer, np.floating)
_COMPLEX_TYPES = (complex, np.complexfloating)
# Subclasses may add a meaning, such as a unit or field names, so these are compared exactly.
_ARRAY_TYPES = (np.ndarray, np.ma.MaskedArray, np.matrix, np.memmap)
SEQUENCE_TYPES = (list, tuple, range, deque, array.array)
# Ends the recursion for a list that contains itself. A batch of volumes has 5 axes.
_MAX_NESTING_DEPTH = 8


def is_instance_of(candidate: object, module_name: str, *class_names: str) -> bool:
    """Return whether `candidate` has a class of an optional package, without importing that."""
    module = sys.modules.get(module_name)
    return module is not None and isinstance(
        candidate, tuple(getattr(module, name, ()) for name in class_names)
    )


def is_plain_array(values: Any) -> bool:
    """Return whether `values` is one of the accepted array or sequence types."""
    return type(values) in _ARRAY_TYPES + SEQUENCE_TYPES


def is_pandas_missing(cell: Any) -> bool:
    """Return whether `cell` is `pd.NA`."""
    return cell is not None and cell is getattr(sys.modules.get("pandas"), "NA", None)


def get_numpy_dtype(dtype: Any) -> np.dtype[Any]:
    """Return the dtype of the values of a nullable, sparse or categorical pandas dtype."""
    dtype = dtype.categories.dtype if hasattr(dtype, "categories") else dtype
    dtype = dtype.subtype if is_instance_of(dtype, "pandas", "SparseDtype") else dtype
    dtype = np.dtype(dtype) if isinstance(dtype, type) else getattr(dtype, "numpy_dtype", dtype)
    return dtype if isinstance(dtype, np.dtype) else np.dtype(object)


def find_numeric_dtype(values: Any) -> np.dtype[Any] | None:
    """Return the dtype of an array, a column or a NumPy scalar, or of a sequence's first item."""
    for _ in range(_MAX_NESTING_DEPTH):
        if type(values) in SEQUENCE_TYPES and len(values) > 0:
            values = values[0]
    if is_instance_of(values, "polars", "Series"):
        values = values.head(0).to_numpy()
    elif is_instance_of(values, "pyarrow", "Array", "ChunkedArray"):
        values = np.asarray(values[:0])
    elif is_instance_of(values, "pandas", "DataFrame"):
        return None
    dtype = get_numpy_dtype(getattr(values, "dtype", None))
    return dtype if dtype.kind in NUMERIC_KINDS else None


def get_container_name(column: Any) -> str:
    """Return the kind of a table's `column`, or "" if a model reads it as a NumPy array."""
    dtype = getattr(column, "dtype", None)
    if is_instance_of(column, "polars", "Series"):
        return "Polars"
    if is_instance_of(column, "pyarrow", "Array", "ChunkedArray"):
        return "Arrow"
    if is_instance_of(dtype, "pandas", "ArrowDtype"):
        return "Arrow-backed columns"
    if hasattr(dtype, "categories"):
        return "categorical columns"
    return "nullable columns" if hasattr(dtype, "numpy_dtype") else ""


def describe_common_dtype(dtypes: Iterable[np.dtype[Any]], container_names: Iterable[str]) -> str:
    """Return the "dtype" of a group of columns. The container decides whether a step widens it."""
    dtype = np.result_type(*set(dtypes))
    if dtype not in (np.float16, np.float32):
        return "float64"
    containers = " and ".join(sorted(set(container_names) - {""}))
    return f"{dtype.name} in {containers}" if containers else dtype.name


def convert_numbers(values: Any, description: str, depth: int = 0) -> Numbers:
    """Return a number, a nested sequence or an array as real or complex numbers."""
    if _is_scalar_type(type(values)):
        return _convert_scalars([values], description).reshape(())
    if type(values) in _ARRAY_TYPES:
        return _convert_array(values, description)
    if type(values) in SEQUENCE_TYPES and depth < _MAX_NESTING_DEPTH:
        return _convert_sequence(values, description, depth)
    if is_instance_of(values, "pandas.api.extensions", "ExtensionArray") or is_instance_of(
        values, "pandas", "Index"
    ):
        return convert_pandas_column(values, description)
    if is_instance_of(values, "polars", "Series"):
        if values.dtype.is_integer() or values.dtype.is_float():
            return _convert_array(values.to_numpy(), description)
        return _convert_scalars(values.to_list(), description)
    if is_instance_of(values, "pyarrow", "Array", "ChunkedArray"):
        types = sys.modules["pyarrow"].types
        if types.is_integer(values.type) or types.is_floating(values.type):
            return _convert_array(values.to_numpy(zero_copy_only=False), description)
        return _convert_scalars(values.to_pylist(), description)
    if is_instance_of(values, "scipy.sparse", "spmatrix", "sparray"):
        raise InvalidInputError(f"{description} is a sparse matrix; pass its toarray()")
    raise InvalidInputError(
        f"{description} has a value of type {type(values).__name__}, expected numbers in a list, "
        "a NumPy array or a table"
    )


def flatten_records(
    records: NDArray[Any], value_count: int, shape: Sequence[int], description: str
) -> NDArray[Any]:
    """Return an array of three or more axes as a matrix with one row per record.

    A record must be flat, or have the declared `shape`, which may be empty. Axes of size 1 do not
    change the order of its values, so they are ignored.
    """

    def squeeze(sizes: Sequence[int]) -> list[int]:
        return [size for size in sizes if size != 1]

    allowed_shapes = [[value_count], *([shape] if shape else [])]
    if squeeze(records.shape[1:]) in map(squeeze, allowed_shapes):
        return records.reshape(-1, value_count)
    expected = " or ".join(
        f"(record_count, {', '.join(map(str, sizes))})" for sizes in allowed_shapes[::-1]
    )
    raise InvalidInputError(f"{description} has shape {records.shape}, expected {expected}")


def convert_pandas_column(column: Any, description: str) -> Numbers:
    """Return the values of a pandas series, index or array, without its labels."""
    if column.dtype.kind not in NUMERIC_KINDS:
        return _convert_scalars(list(column), description)
    dtype = complex if column.dtype.kind == "c" else float
    return np.asarray(column.to_numpy(dtype, na_value=np.nan))


def is_cell(value: Any) -> bool:
    """Return whether `value` is one cell, valid or not, rather than a container of cells."""
    return (
        isinstance(value, str | bytes | bytearray)
        or value is np.ma.masked
        or not isinstance(value, Iterable | Sized)
    )


def list_cells(column: Any, description: str) -> list[Any]:
    """Return the cells of a table's column, or of one row, as Python objects."""
    if is_cell(column):
        return [column]
    if type(column) in _ARRAY_TYPES and column.ndim <= 1:
        cells = np.atleast_1d(column)
        # `tolist` gives integers for times in nanoseconds, and None for masked cells.
        return list(cells if cells.dtype.kind in "mM" else cells.tolist())
    if is_instance_of(column, "pyarrow", "Array", "ChunkedArray"):
        return list(column.to_pylist())
    if (
        type(column) in SEQUENCE_TYPES
        or is_instance_of(column, "pandas", "Series", "Index")
        or is_instance_of(column, "pandas.api.extensions", "ExtensionArray")
        or is_instance_of(column, "polars", "Series")
    ):
        return list(column)
    remedy = '; for a data frame, pass it or its to_dict("list")' * isinstance(column, Mapping)
    raise InvalidInputError(
        f"{description} has a value of type {type(column).__name__}, expected cells in a list, a "
        f"one-dimensional NumPy array or a table's column{remedy}"
    )


def convert_cell(cell: Any) -> float:
    """Return a real number, NaN for a missing value, or infinity for anything else."""
    if _is_missing_type(type(cell)):
        return math.nan
    if not _is_scalar_type(type(cell)) or isinstance(cell, _COMPLEX_TYPES):
        return math.inf
    try:
        return float(cell)
    except (OverflowError, ValueError):
        return math.inf


def _is_missing_type(value_type: type) -> bool:
    pandas_missing = getattr(sys.modules.get("pandas"), "NA", None)
    return value_type in (type(None), type(np.ma.masked), type(pandas_missing))


def _is_scalar_type(value_type: type) -> bool:
    # NumPy's timedelta64 is a subclass of its integer.
    is_number = issubclass(value_type, _REAL_TYPES + _COMPLEX_TYPES)
    return (is_number and value_type is not np.timedelta64) or _is_missing_type(value_type)


def _convert_scalars(scalars: list[Any], description: str, row_length: int = 1) -> Numbers:
    types = set(map(type, scalars))
    if not all(map(_is_scalar_type, types)):
        index = next(i for i, value in enumerate(scalars) if not _is_scalar_type(type(value)))
        raise InvalidInputError(
            f"row index {index // row_length}, {description}: "
            f"{scalars[index]!r:.80} is not a number"
        )
    if missing_types := set(filter(_is_missing_type, types)):
        scalars = [np.nan if type(value) in missing_types else value for value in scalars]
    dtype = complex if any(issubclass(kind, _COMPLEX_TYPES) for kind in types) else float
    try:
        return np.fromiter(map(dtype, scalars), dtype, len(scalars))
    except (OverflowError, ValueError) as error:
        raise InvalidInputError(f"{description} has an invalid number: {error}") from error


def _convert_array(values: NDArray[Any], description: str) -> Numbers:
    if values.dtype.kind == "O":
        # Masked elements become None.
        scalars = np.ma.MaskedArray(np.asarray(values), np.ma.getmask(values)).flatten().tolist()
        return _convert_scalars(scalars, description, math.prod(values.shape[1:])).reshape(
            values.shape
        )
    if values.dtype.kind not in NUMERIC_KINDS:
        raise InvalidInputError(f"{description} has dtype {values.dtype}, expected numbers")
    numbers = values.astype(complex if values.dtype.kind == "c" else float, copy=False)
    return np.asarray(np.ma.filled(numbers, np.nan))


def _convert_sequence(items: Any, description: str, depth: int) -> Numbers:
    types = set(map(type, items))
    if all(map(_is_scalar_type, types)):
        return _convert_scalars(list(items), description)
    if types <= {list, tuple} and len(set(map(len, items))) == 1:
        numbers = convert_numbers(list(itertools.chain(*items)), description, depth + 1)
        return numbers.reshape(len(items), len(items[0]), *numbers.shape[1:])
    rows = [convert_numbers(item, description, depth + 1) for item in items]
    if len({row.shape for row in rows}) > 1:
        raise InvalidInputError(f"{description} is not a rectangular array")
    return np.stack(rows)
