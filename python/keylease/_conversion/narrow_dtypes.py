"""The narrow dtypes of records on which a model computes otherwise than its circuit does.

Scalers keep float16. NumPy's logarithm of 8-bit integers is a float16, and its products overflow.
"""

import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from keylease._conversion.model_input import ModelInput
from keylease._numbers import get_numpy_dtype
from keylease._record_forms import describe_column_form, describe_excluded_forms

INTEGER_DTYPE_NAMES = [
    "bool",
    *(f"{kind}{bit_count}" for kind in ("int", "uint") for bit_count in (8, 16, 32, 64)),
]
_PROBE_RECORD_COUNT = 64
# These exceed the error of one function in float32 and in float64.
_FLOAT32_TOLERANCE = 1e-6
_FLOAT64_TOLERANCE = 1e-14


def exclude_narrow_dtypes(model_input: ModelInput, *, excludes_float16: bool) -> bool:
    """Add the form rules to the declared `model_input`, and return whether there is one.

    A column keeps the dtype of its samples, on which the circuit was compared with the model.
    """
    names: dict[int, set[str]] = defaultdict(set)
    for column in model_input.list_unrestricted_columns() if excludes_float16 else ():
        names[column].add("float16")
    # Unless float32 is refused, the circuit's error covers it.
    tolerance = _FLOAT64_TOLERANCE if model_input.rejects_float32 else _FLOAT32_TOLERANCE
    for function, columns in model_input.integer_functions:
        ranges = list(map(model_input.get_column_range, columns))
        for name in INTEGER_DTYPE_NAMES:
            if _differs_on_integers(function, ranges, np.dtype(name), tolerance):
                for column in columns:
                    names[column].add(name)
    columns_by_rule = defaultdict(list)
    for column, excluded in names.items():
        if forms := sorted(excluded - {get_numpy_dtype(model_input.dtypes[column]).name}):
            rule = describe_excluded_forms(map(describe_column_form, forms))
            columns_by_rule[rule].append(column)
    for rule, columns in columns_by_rule.items():
        model_input.restrict_form(columns, rule)
    return bool(columns_by_rule)


def _differs_on_integers(
    function: Callable[..., Any],
    ranges: Sequence[tuple[float, float]],
    dtype: np.dtype[Any],
    tolerance: float,
) -> bool:
    """Return whether `function` of arguments in `ranges` depends on their having `dtype`."""
    lowest, highest = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
    generator = np.random.default_rng(0)
    arguments = []
    for minimum, maximum in ranges:
        lower = math.ceil(max(minimum, lowest, -(2**53)))
        upper = math.floor(min(maximum, highest, 2**53))
        # Two thirds are the ends of the range, where an overflow is greatest.
        fractions = generator.uniform(-1, 2, _PROBE_RECORD_COUNT).clip(0, 1)
        if lower <= upper:
            arguments.append(np.round(lower + fractions * (upper - lower)).astype(dtype))
        else:
            arguments.append(minimum + fractions * (maximum - minimum))
    # A model that raises an error, of its library's own type, gives no answer that could differ.
    with contextlib.suppress(Exception), np.errstate(all="ignore"):
        expected = function(*(argument.astype(np.float64) for argument in arguments))
        actual = np.asarray(function(*arguments), np.float64)
        return not np.allclose(actual, expected, rtol=tolerance, atol=0, equal_nan=True)
    return False
