"""The NumPy functions that take encrypted values, with NumPy's parameter names."""

import math
import operator
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from keylease._constants import convert_constant
from keylease.errors import InvalidCircuitError
from keylease.functions import exp, log, sigmoid, sqrt, tanh
from keylease.values import (
    ARRAY_FUNCTIONS,
    UFUNCS,
    Node,
    Value,
    check_condition,
    is_complex,
    map_elements,
)


def concatenate(arrays: Iterable[Any], axis: int | None = 0) -> Value:
    """Join values and constants. A scalar counts as one element."""
    _check_axis(axis)
    arrays = list(arrays)
    first_value = next(part for part in arrays if isinstance(part, Value))
    nodes = [_convert_operand(part, first_value).node for part in arrays]
    names = tuple(name for node in nodes for name in node.names or ())
    length = sum(node.length for node in nodes)
    return Value(
        Node(
            "concatenate",
            tuple(nodes),
            length,
            names=names if len(set(names)) == length else None,
            is_selection=True,
            is_condition=all(node.is_condition for node in nodes),
        )
    )


def _check_axis(axis: object) -> None:
    if axis not in (None, 0, -1):
        raise TypeError(f"axis is {axis!r}, but a value has one dimension")


def _convert_operand(operand: Any, other: Value) -> Value:
    """Return a constant as a value that is, like `other`, per record or per batch."""
    if isinstance(operand, Value):
        return operand
    numbers = np.atleast_1d(convert_constant(operand, "constant").align())
    fields = {"row_count": len(numbers), "entries": [], "bias": numbers.tolist()}
    return Value(Node("affine", (other.node,), len(numbers), fields))


def _stack(arrays: Sequence[Any]) -> Value:
    if any(
        not part.node.is_scalar if isinstance(part, Value) else np.ndim(part) for part in arrays
    ):
        raise TypeError("np.stack of vectors would have two dimensions; use np.concatenate")
    return concatenate(arrays)


def _subtract(left: Any, right: Any) -> Any:
    """Subtract two operands. Two constants keep their labels, and are matched by them."""
    if isinstance(left, Value):
        return left - right
    if isinstance(right, Value):
        return -right + left
    minuend, subtrahend = convert_constant(left, "x"), convert_constant(right, "y")
    names = minuend.get_names(-1) or subtrahend.get_names(-1)
    difference = minuend.align(names) - subtrahend.align(names)
    return difference if names is None else dict(zip(names, difference, strict=True))


def _where(condition: Any, x: Any, y: Any) -> Any:
    difference = _subtract(x, y)
    if isinstance(condition, Value):
        return check_condition(condition) * difference + y
    mask = convert_constant(condition, "condition").align() != 0
    return difference * mask + y


def _select(condlist: Sequence[Any], choicelist: Sequence[Any], default: Any = 0) -> Any:
    for condition, choice in reversed(list(zip(condlist, choicelist, strict=True))):
        default = _where(condition, choice, default)
    return default


def _digitize(x: Value, bins: Any, right: bool = False) -> Value:
    edges = np.atleast_1d(convert_constant(bins, "bins").align())
    if len(edges) == 0 or (np.diff(edges) < 0).any():
        raise InvalidCircuitError(f"bins is {edges.tolist()}, expected ascending numbers")
    steps: list[Value] = [x > edge if right else x >= edge for edge in edges]
    return sum(steps[1:], steps[0])


def _clip(a: Any, a_min: Any = None, a_max: Any = None, *, min: Any = None, max: Any = None) -> Any:
    # NumPy returns a copy also without bounds, so in-place operators do not reach the argument.
    a = Value(a.node) if isinstance(a, Value) else a
    for function, bound in ((_maximum, a_min), (_maximum, min), (_minimum, a_max), (_minimum, max)):
        a = a if bound is None else function(a, bound)
    return a


def _diff(a: Value, n: int = 1, axis: int = -1) -> Value:
    _check_axis(axis)
    if not 0 <= n < len(a):
        raise InvalidCircuitError(f"n is {n}, expected 0 to {len(a) - 1}")
    return a.convolve([(-1) ** (n - k) * math.comb(n, k) for k in range(n + 1)])


def _interp(x: Value, xp: Any, fp: Any) -> Value:
    knots, values = (
        np.atleast_1d(convert_constant(points, name).align()).tolist()
        for points, name in ((xp, "xp"), (fp, "fp"))
    )
    return map_elements("interpolate", x, knots=knots, values=values)


def _cumsum(a: Value, axis: int | None = None) -> Value:
    _check_axis(axis)
    return Value(replace(map_elements("cumulative_sum", a).node, is_scalar=False))


def _var(a: Value, axis: int | None = None, *, ddof: float = 0) -> Value:
    _check_axis(axis)
    deviations = a - a.mean()
    squares = deviations * deviations.conjugate() if is_complex(a) else deviations**2
    return squares.sum() / (len(a) - ddof)


def _reduce(function: Callable[[Value, Value], Value], a: Value) -> Value:
    """Combine the elements in a balanced tree, which has the least depth."""
    while len(a) > 1:
        half = len(a) // 2
        pairs = function(a[:half], a[half : 2 * half])
        a = concatenate([pairs, a[-1]]) if len(a) % 2 else pairs
    return a[0]


def _dispatch(method: str, reflected_method: str) -> Callable[[Any, Any], Any]:
    """Call a value's own operator: that of an array on the left would call the ufunc again."""
    return lambda left, right: (
        getattr(left, method)(right)
        if isinstance(left, Value)
        else getattr(right, reflected_method)(left)
    )


def _commute(operation: str) -> Callable[[Any, Any], Value]:
    return lambda left, right: (
        left.combine(operation, right)
        if isinstance(left, Value)
        else right.combine(operation, left)
    )


_minimum = _commute("minimum")
_maximum = _commute("maximum")

# By name, because expit is SciPy's.
UFUNCS |= {
    "absolute": abs,
    "add": _commute("add"),
    "bitwise_and": _dispatch("__and__", "__and__"),
    "bitwise_or": _dispatch("__or__", "__or__"),
    "conjugate": Value.conjugate,
    "divide": _dispatch("__truediv__", "__rtruediv__"),
    "exp": exp,
    "exp2": lambda value: 2**value,
    "expit": sigmoid,
    "expm1": lambda value: exp(value) - 1,
    "fabs": abs,
    "greater": _dispatch("__gt__", "__lt__"),
    "greater_equal": _dispatch("__ge__", "__le__"),
    "less": _dispatch("__lt__", "__gt__"),
    "less_equal": _dispatch("__le__", "__ge__"),
    "log": log,
    "log10": lambda value: log(value) / math.log(10),
    "log1p": lambda value: log(value + 1),
    "log2": lambda value: log(value) / math.log(2),
    "logical_and": _dispatch("__and__", "__and__"),
    "logical_not": operator.invert,
    "logical_or": _dispatch("__or__", "__or__"),
    "matmul": _dispatch("__matmul__", "__rmatmul__"),
    "maximum": _maximum,
    "minimum": _minimum,
    "multiply": _commute("multiply"),
    "negative": operator.neg,
    "power": _dispatch("__pow__", "__rpow__"),
    "reciprocal": lambda value: 1 / value,
    "rint": round,
    "sqrt": sqrt,
    "square": lambda value: value * value,
    "subtract": _subtract,
    "tanh": tanh,
}

ARRAY_FUNCTIONS |= {
    np.around: lambda a, decimals=0: round(a, decimals),
    np.clip: _clip,
    np.concatenate: concatenate,
    np.cumsum: _cumsum,
    np.diff: _diff,
    np.digitize: _digitize,
    np.dot: _dispatch("__matmul__", "__rmatmul__"),
    np.hstack: concatenate,
    np.interp: _interp,
    np.max: lambda a: _reduce(_maximum, a),
    np.mean: Value.mean,
    np.min: lambda a: _reduce(_minimum, a),
    np.prod: lambda a: _reduce(operator.mul, a),
    np.roll: lambda a, shift: a.rotate(-operator.index(shift)),
    np.round: lambda a, decimals=0: round(a, decimals),
    np.select: _select,
    np.stack: _stack,
    np.std: lambda a, **options: sqrt(_var(a, **options)),
    np.sum: Value.sum,
    np.var: _var,
    np.where: _where,
}
