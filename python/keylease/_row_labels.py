"""Conversion of a pandas index to and from the label columns of the C++ library."""

import datetime
import decimal
import re
import uuid
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np

from keylease._core import LabelColumn
from keylease._tables import RowIndex, copy_index
from keylease.errors import NotFoundError

# The types of a column. Any other is the name of a NumPy or pandas dtype, or one of _PARSERS.
_TEXT = ""
_MIXED = "mixed"
# Precedes a dtype that restores every label from the text of a _MIXED column.
_RESTORABLE_PREFIX = "mixed:"
_MISSING_TEXTS = frozenset(["<None>", "<nan>", "<NaT>", "<<NA>>"])
_TIME_PATTERN = re.compile(r"<(?:Period|Timedelta|Timestamp)\('([^']*)'.*\)>")

# By class name: the inverse of `str`.
_PARSERS: dict[str, Callable[[str], object]] = {
    "Decimal": decimal.Decimal,
    "UUID": uuid.UUID,
    "bool": lambda text: text == "True",
    "date": datetime.date.fromisoformat,
    "float": float,
    "int": int,
}


class LabelTexts(NamedTuple):
    """A `LabelColumn` that can be pickled."""

    name: str
    type: str
    texts: list[str]


def convert_index(labels: Any) -> RowIndex:
    """Return a caller's sequence of labels as an index that shares no memory with it."""
    import pandas as pd

    return copy_index(labels if isinstance(labels, pd.Index) else pd.Index(labels))


def is_row_numbering(index: RowIndex) -> bool:
    """Return whether `index` is the default one, which a result has without saved labels."""
    import pandas as pd

    return (
        index.name is None and index.dtype.kind == "i" and index.equals(pd.RangeIndex(len(index)))
    )


def encode_index(index: RowIndex) -> list[LabelColumn]:
    """Return one column per level. Equal labels have equal text, whatever their dtype."""
    return [_encode_level(_get_level(index, number)) for number in range(index.nlevels)]


def decode_index(columns: Sequence[LabelTexts]) -> RowIndex:
    """Invert `encode_index`. Labels from the command line are text."""
    import pandas as pd

    levels = [_decode_level(column).rename(column.name or None) for column in columns]
    return levels[0] if len(levels) == 1 else pd.MultiIndex.from_arrays(levels)


def _get_level(index: Any, number: int) -> Any:
    """Return a level's labels. Beside a missing one, pandas would round integers to floats."""
    level = index.get_level_values(number)
    if level.dtype == "category":
        labels, codes = level.categories, level.codes
    elif hasattr(index, "levels"):
        labels, codes = index.levels[number], index.codes[number]
    else:
        return level
    # The stored hashes of earlier jobs depend on the text of smaller integers.
    if level.hasnans and labels.dtype.kind in "iu" and any(abs(x) > 2**53 for x in labels.tolist()):
        values = labels.to_series().convert_dtypes().array.take(codes, allow_fill=True)
        return convert_index(values).rename(level.name)
    return level


def _encode_level(level: Any) -> LabelColumn:
    name = "" if level.name is None else str(level.name)
    if level.dtype == "category" and not level.hasnans:
        level = level.astype(level.categories.dtype)
    if level.dtype.kind == "i" and not level.hasnans:
        return LabelColumn.from_integers(name, "int64", np.ascontiguousarray(level, np.int64))
    if level.dtype.kind == "M" and hasattr(level, "tz"):
        if level.tz is None:
            texts = np.datetime_as_string(level.to_numpy(), "auto").tolist()
        else:
            texts = np.datetime_as_string(level.tz_convert(None).to_numpy(), "auto", "UTC").tolist()
        return LabelColumn.from_texts(name, str(level.dtype), texts)
    labels = level.to_numpy(object).tolist()
    types = set(map(type, labels))
    if all(issubclass(label_type, str) for label_type in types):
        return LabelColumn.from_texts(name, _TEXT, labels)
    if len(types) == 1 and (type_name := types.pop().__name__) in _PARSERS:
        return LabelColumn.from_texts(name, type_name, list(map(str, labels)))
    texts = [label if isinstance(label, str) else f"<{label!r}>" for label in labels]
    try:
        restored_level = _parse_mixed_texts(texts, str(level.dtype))
        is_restorable = restored_level.astype(object).equals(level.astype(object))
    except (TypeError, ValueError, NotImplementedError):
        is_restorable = False
    type_name = f"{_RESTORABLE_PREFIX}{level.dtype}" if is_restorable else _MIXED
    return LabelColumn.from_texts(name, type_name, texts)


def _parse_mixed_texts(texts: list[str], dtype_name: str) -> RowIndex:
    import pandas as pd

    dtype = pd.api.types.pandas_dtype(dtype_name)

    def parse_text(text: str) -> object:
        if text in _MISSING_TEXTS:
            return None
        if dtype.kind in "iu":
            return int(text[1:-1])
        if not (match := _TIME_PATTERN.fullmatch(text)):
            return text
        if dtype.kind == "M":
            return pd.Timestamp(match[1])
        return pd.Timedelta(match[1]) if dtype.kind == "m" else match[1]

    index: RowIndex = pd.Index(list(map(parse_text, texts)), dtype=dtype)
    return index


def _decode_level(column: LabelTexts) -> RowIndex:
    import pandas as pd

    texts = column.texts
    if column.type == _TEXT:
        try:
            return pd.Index(texts)
        except UnicodeEncodeError:
            # Identifiers from a file that is not UTF-8 do not fit pandas' string dtype.
            return pd.Index(texts, dtype=object)
    if column.type == "int64":
        return pd.Index(np.fromiter(map(int, texts), np.int64, len(texts)))
    if column.type.startswith(_RESTORABLE_PREFIX):
        return _parse_mixed_texts(texts, column.type.removeprefix(_RESTORABLE_PREFIX))
    if column.type in _PARSERS:
        return pd.Index(list(map(_PARSERS[column.type], texts)))
    try:
        dtype = pd.api.types.pandas_dtype(column.type)
    except TypeError:
        raise NotFoundError(
            "the saved row labels have a type that cannot be restored from text; pass the "
            "submitted index to get_result(index=...)"
        ) from None
    if isinstance(dtype, np.dtype):
        return pd.Index(np.array(texts, dtype))
    has_zone = isinstance(dtype, pd.DatetimeTZDtype)
    times: RowIndex = pd.to_datetime(texts, format="ISO8601", utc=has_zone).astype(dtype)
    return times
