"""The NumPy functions that take encrypted values, with NumPy's parameter names."""

import functools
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
    AlignedOperand,
    Alignment,
    NameOrder,
    Node,
    Value,
    align_operands,
    check_condition,
    combine_by_position,
    combine_operands,
    has_constant_labels,
    is_complex,
    is_zero_or_one,
    list_inputs,
    map_elements,
    mark_boolean,
    record_call,
    replace_names,
)


def concatenate(arrays: Iterable[Any], axis: int | None = 0) -> Value:
    """Join values and constants. A scalar counts as one element."""
    _check_axis(axis)
    arrays = list(arrays)
    first_value = next(part for part in arrays if isinstance(part, Value))
    parts = [_convert_operand(part, first_value) for part in arrays]
    nodes = tuple(part.node for part in parts)
    names = tuple(name for node in nodes for name in node.names or ())
    length = sum(node.length for node in nodes)
    result = Node(
        "concatenate",
        nodes,
        length,
        is_condition=all(map(is_zero_or_one, parts)),
        is_boolean=all(node.is_boolean for node in nodes),
    )
    has_labels = any(map(has_constant_labels, parts))
    name_order = NameOrder.CONSTANT_LABELS if has_labels else NameOrder.SELECTION_BY_INDEX
    return replace_names(Value(result), names if len(set(names)) == length else None, name_order)


def _check_axis(axis: object) -> None:
    if axis not in (None, 0, -1):
        raise TypeError(f"axis is {axis!r}, but a value has one dimension")


def _convert_operand(operand: Any, other: Value) -> Value:
    """Return a constant as a value that is, like `other`, per record or per batch."""
    if isinstance(operand, Value):
        return operand
    constant = convert_constant(operand, "constant")
    numbers = np.atleast_1d(constant.align())
    fields = {"row_count": len(numbers), "entries": [], "bias": numbers.tolist()}
    value = Value(Node("affine", (other.node,), len(numbers), fields))
    return mark_boolean(value) if constant.is_boolean else value


def _stack(arrays: Sequence[Any]) -> Value:
    if any(
        not part.node.is_scalar if isinstance(part, Value) else np.ndim(part) for part in arrays
    ):
        raise TypeError("np.stack of vectors would have two dimensions; use np.concatenate")
    return concatenate(arrays)


def _align_arguments(arguments: Sequence[Any]) -> Alignment:
    """Align the arguments of a function that NumPy applies without regard to their labels."""
    alignment = align_operands(arguments)
    if alignment.names is not None and alignment.name_order is NameOrder.CONSTANT_LABELS:
        constants = [
            convert_constant(item, "constant") for item in arguments if not isinstance(item, Value)
        ]
        if any(item.numbers.size > 1 and item.get_names(-1) is None for item in constants):
            raise InvalidCircuitError(
                f"an array may be in the order of the labels {list(alignment.names)!s:.120} or in "
                "that of the columns; pass all constants with labels, or all as arrays"
            )
    return alignment


def _select(condlist: Sequence[Any], choicelist: Sequence[Any], default: Any = 0) -> Value:
    count = len(condlist)
    if count == 0 or count != len(choicelist):
        raise InvalidCircuitError(f"condlist has {count} items, and choicelist {len(choicelist)}")
    conditions = [check_condition(item) if isinstance(item, Value) else item for item in condlist]
    alignment = _align_arguments([*conditions, *choicelist, default])
    *operands, result = alignment.operands
    for condition, choice in reversed(list(zip(operands[:count], operands[count:], strict=True))):
        mask = condition if isinstance(condition, Value) else np.asarray(condition != 0, float)
        difference = combine_by_position("subtract", choice, result)
        selected = combine_by_position(
            "add", combine_by_position("multiply", mask, difference), result
        )
        if isinstance(selected, Value):
            selected = record_call(selected, "where", mask, choice, result)
        result = selected
    return alignment.label_result(result, is_boolean=all(alignment.is_boolean[count:]))


def _digitize(x: Value, bins: Any, right: bool = False) -> Value:
    edges = np.atleast_1d(convert_constant(bins, "bins").align())
    if len(edges) == 0 or (np.diff(edges) < 0).any():
        raise InvalidCircuitError(f"bins is {edges.tolist()}, expected ascending numbers")
    steps: list[Value] = [x > edge if right else x >= edge for edge in edges]
    return sum(steps[1:], _convert_to_numbers(steps[0]))


def _clip(a: Any, a_min: Any = None, a_max: Any = None, *, min: Any = None, max: Any = None) -> Any:
    bounds = [("maximum", a_min), ("maximum", min), ("minimum", a_max), ("minimum", max)]
    bounds = [(operation, bound) for operation, bound in bounds if bound is not None]
    if not bounds:
        # NumPy returns a copy, so in-place operators do not reach the argument.
        return Value(a.node)
    alignment = _align_arguments([a, *(bound for _, bound in bounds)])
    result: AlignedOperand = alignment.operands[0]
    for (operation, _), bound in zip(bounds, alignment.operands[1:], strict=True):
        result = combine_by_position(operation, result, bound)
    return alignment.label_result(result, is_boolean=all(alignment.is_boolean))


def _diff(a: Value, n: int = 1, axis: int = -1) -> Value:
    _check_axis(axis)
    if not 0 <= n < len(a):
        raise InvalidCircuitError(f"n is {n}, expected 0 to {len(a) - 1}")
    if n == 0:
        return a
    if a.node.is_boolean:
        # The difference of Booleans is their exclusive or.
        return _diff(mark_boolean(a.convolve([-1, 1]) ** 2), n - 1)
    if is_zero_or_one(a):
        raise TypeError(
            "np.diff of elements that are 0 or 1 depends on whether the records are Booleans; "
            "write np.diff(a > 0) for changes, or np.diff(1 * a) for signed differences"
        )
    return a.convolve([(-1) ** (n - k) * math.comb(n, k) for k in range(n + 1)])


def _invert_elements(a: Value) -> Value:
    if not list_inputs(a, ["greater", "greater_equal"]):
        raise TypeError("np.reciprocal truncates integers, such as counts; write 1 / a")
    return 1 / a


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


def _std(a: Value, axis: int | None = None, *, ddof: float = 0) -> Value:
    _check_axis(axis)
    deviations = a - a.mean()
    # The compiler proves that a product of equal factors is not negative, unlike a polynomial.
    squares = deviations * (deviations.conjugate() if is_complex(a) else deviations)
    return sqrt(squares.sum() / (len(a) - ddof))


def _reduce(function: Callable[[Value, Value], Value], a: Value) -> Value:
    """Combine the elements in a balanced tree, which has the least depth."""
    while len(a) > 1:
        half = len(a) // 2
        pairs = function(replace_names(a[:half]), replace_names(a[half : 2 * half]))
        a = concatenate([pairs, a[-1]]) if len(a) % 2 else pairs
    return a[0]


def _convert_to_numbers(a: Value) -> Value:
    """Return a Boolean `a` as the integers to which NumPy's arithmetic functions promote it."""
    return Value(replace(a.node, is_condition=False, is_boolean=False)) if a.node.is_boolean else a


def _dispatch(method: str, reflected_method: str) -> Callable[[Any, Any], Any]:
    """Call a value's own operator: that of an array on the left would call the ufunc again."""
    return lambda left, right: (
        getattr(left, method)(right)
        if isinstance(left, Value)
        else getattr(right, reflected_method)(left)
    )


def _bind_operation(operation: str) -> Callable[[Any, Any], Value]:
    return functools.partial(combine_operands, operation)


_minimum = _bind_operation("minimum")
_maximum = _bind_operation("maximum")

# By name, because expit is SciPy's.
UFUNCS |= {
    "absolute": abs,
    "add": _bind_operation("add"),
    "bitwise_and": _dispatch("__and__", "__and__"),
    "bitwise_or": _dispatch("__or__", "__or__"),
    "conjugate": Value.conjugate,
    "divide": _dispatch("__truediv__", "__rtruediv__"),
    "exp": exp,
    "exp2": lambda value: record_call(2**value, "exp2", value),
    "expit": sigmoid,
    "expm1": lambda value: record_call(exp(value) - 1, "expm1", value),
    "fabs": lambda value: _convert_to_numbers(abs(value)),
    "greater": _dispatch("__gt__", "__lt__"),
    "greater_equal": _dispatch("__ge__", "__le__"),
    "less": _dispatch("__lt__", "__gt__"),
    "less_equal": _dispatch("__le__", "__ge__"),
    "log": log,
    "log10": lambda value: record_call(log(value) / math.log(10), "log10", value),
    "log1p": lambda value: record_call(log(value + 1), "log1p", value),
    "log2": lambda value: record_call(log(value) / math.log(2), "log2", value),
    "logical_and": _dispatch("__and__", "__and__"),
    "logical_not": operator.invert,
    "logical_or": _dispatch("__or__", "__or__"),
    "matmul": _dispatch("__matmul__", "__rmatmul__"),
    "maximum": _maximum,
    "minimum": _minimum,
    "multiply": _bind_operation("multiply"),
    "negative": operator.neg,
    "power": _dispatch("__pow__", "__rpow__"),
    "reciprocal": _invert_elements,
    "rint": round,
    "sqrt": sqrt,
    "square": lambda value: _convert_to_numbers(value * value),
    "subtract": _bind_operation("subtract"),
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
    np.prod: lambda a: _convert_to_numbers(_reduce(operator.mul, a)),
    np.roll: lambda a, shift: a.rotate(-operator.index(shift)),
    np.round: lambda a, decimals=0: round(a, decimals),
    np.select: _select,
    np.stack: _stack,
    np.std: _std,
    np.sum: Value.sum,
    np.var: _var,
    np.where: lambda condition, x, y: _select([condition], [x], y),
}
