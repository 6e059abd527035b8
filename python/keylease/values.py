"""Symbolic vectors, from which circuits are written with NumPy-style operators."""

import operator
import weakref
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NoReturn, TypeAlias, cast

import numpy as np
from numpy.typing import ArrayLike

from keylease._constants import Constant, convert_constant
from keylease._numbers import Floats
from keylease._tables import match_columns
from keylease.errors import InvalidCircuitError, InvalidInputError

# NumPy's ufuncs, by name, and its functions that accept a Value. `_numpy_functions` fills both.
UFUNCS: dict[str, Callable[..., Any]] = {}
ARRAY_FUNCTIONS: dict[object, Callable[..., Any]] = {}

ConstantLike: TypeAlias = "ArrayLike | Mapping[str, float]"
Operand: TypeAlias = "Value | ConstantLike"

# Far above the compiler's limit on the degree. It bounds the list of coefficients.
_MAX_EXPONENT = 1 << 16


@dataclass(frozen=True, eq=False, repr=False)
class Node:
    """An operation of the circuit language, or an input.

    Attributes:
        fields: The operation's other JSON fields.
        names: The name of each element, by which labelled constants are matched.
        is_selection: Whether the user chose the elements' order, by indexing.
        is_scalar: Whether NumPy would give a scalar instead of an array of length 1.
        is_condition: Whether it comes from comparisons, so that every element is 1 or 0.
    """

    operation: str
    operands: tuple["Node", ...]
    length: int
    fields: dict[str, object] = field(default_factory=dict)
    names: tuple[str, ...] | None = None
    is_selection: bool = False
    is_scalar: bool = False
    is_condition: bool = False


class Value:
    """One vector per record. It behaves as a one-dimensional NumPy array of length `len(value)`."""

    # Makes pandas objects defer to the reflected operators.
    __pandas_priority__ = 5000

    def __init__(self, node: Node) -> None:
        """Refer to `node`, until an in-place operator replaces it. Users start from `Input`."""
        self.node = node
        # This value and its slices, which would share their memory in NumPy.
        self._aliases = weakref.WeakValueDictionary({id(self): self})

    def __len__(self) -> int:
        return self.node.length

    def __repr__(self) -> str:
        return f"<keylease.Value {self.node.operation} of length {len(self)}>"

    def __getstate__(self) -> dict[str, object]:
        return {name: value for name, value in vars(self).items() if name != "_aliases"}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        Value.__init__(self, state["node"])

    def __bool__(self) -> NoReturn:
        raise TypeError(
            "an encrypted value has no truth value: circuits cannot branch; use np.where, "
            "np.minimum, np.maximum, and & or | between comparisons"
        )

    def __eq__(self, other: object) -> NoReturn:
        raise TypeError("encrypted values cannot be compared by ==; write (x >= c) & (x <= c)")

    def __array__(self, *_arguments: object, **_options: object) -> NoReturn:
        raise TypeError(
            "an encrypted value cannot be an element of a NumPy array; select elements with "
            "x[[0, 1]], join values with np.concatenate, and put a data frame or series on the "
            "right of @"
        )

    def __add__(self, other: Operand) -> "Value":
        return self.combine("add", other)

    def __sub__(self, other: Operand) -> "Value":
        return self.combine("subtract", other)

    def __mul__(self, other: Operand) -> "Value":
        return self.combine("multiply", other)

    def __radd__(self, other: ConstantLike) -> "Value":
        return self + other

    def __rsub__(self, other: ConstantLike) -> "Value":
        return -self + other

    def __rmul__(self, other: ConstantLike) -> "Value":
        return self * other

    def __neg__(self) -> "Value":
        return self * -1

    def __abs__(self) -> "Value":
        return map_elements("abs", self)

    def __round__(self, ndigits: int = 0) -> "Value":
        return map_elements("round", self, resolution=10.0 ** -operator.index(ndigits))

    def __truediv__(self, divisor: Operand) -> "Value":
        if isinstance(divisor, Value):
            return self.combine("divide", divisor)
        divisors = convert_constant(divisor, "divisor")
        if not divisors.numbers.all():
            raise InvalidCircuitError("divisor contains zero")
        return self._combine_constant("multiply", replace(divisors, numbers=1 / divisors.numbers))

    def __rtruediv__(self, dividend: ConstantLike) -> "Value":
        return map_elements("inverse", self) * dividend

    def __pow__(self, exponent: Operand) -> "Value":
        if isinstance(exponent, Value):
            return map_elements("exp", exponent * map_elements("log", self))
        exponents = convert_constant(exponent, "exponent")
        if exponents.numbers.ndim > 0:
            return map_elements("exp", map_elements("log", self) * exponent)
        number = float(exponents.numbers)
        if number.is_integer() and 0 <= number <= _MAX_EXPONENT:
            return self.evaluate_polynomial([0] * int(number) + [1])
        return map_elements("power", self, exponent=number)

    def __rpow__(self, base: ConstantLike) -> "Value":
        bases = convert_constant(base, "base")
        if (bases.numbers <= 0).any():
            raise InvalidCircuitError(f"the base of ** is {base!r:.80}, expected positive numbers")
        logarithms = replace(bases, numbers=np.log(bases.numbers))
        return map_elements("exp", self._combine_constant("multiply", logarithms))

    def __gt__(self, other: Operand) -> "Value":
        return self.combine("greater", other)._mark_condition()

    def __ge__(self, other: Operand) -> "Value":
        return self.combine("greater_equal", other)._mark_condition()

    def __lt__(self, other: Operand) -> "Value":
        return ~(self >= other)

    def __le__(self, other: Operand) -> "Value":
        return ~(self > other)

    def __invert__(self) -> "Value":
        return (1 - check_condition(self))._mark_condition()

    def __and__(self, other: "Value") -> "Value":
        return (check_condition(self) * check_condition(other))._mark_condition()

    def __or__(self, other: "Value") -> "Value":
        return ~(~self & ~check_condition(other))

    def __matmul__(self, other: Operand) -> "Value":
        if isinstance(other, Value):
            if len(other) != len(self):
                raise InvalidCircuitError(f"lengths {len(self)} and {len(other)} differ")
            return (self * other).sum()
        return self._apply_weights(convert_constant(other, "weights", max_ndim=2).transpose(), 0)

    def __rmatmul__(self, other: ConstantLike) -> "Value":
        return self.apply_affine(other)

    def __iadd__(self, other: Operand) -> "Value":
        return self._assign(self + other)

    def __isub__(self, other: Operand) -> "Value":
        return self._assign(self - other)

    def __imul__(self, other: Operand) -> "Value":
        return self._assign(self * other)

    def __itruediv__(self, divisor: Operand) -> "Value":
        return self._assign(self / divisor)

    def __ipow__(self, exponent: Operand) -> "Value":
        return self._assign(self**exponent)

    def __imatmul__(self, other: Operand) -> "Value":
        return self._assign(self @ other)

    def __iand__(self, other: "Value") -> "Value":
        return self._assign(self & other)

    def __ior__(self, other: "Value") -> "Value":
        return self._assign(self | other)

    def __getitem__(self, key: int | str | slice | Sequence[int] | Sequence[str]) -> "Value":
        if isinstance(key, str):
            return self[self._find_elements([key])[0]]
        if isinstance(key, list) and key and all(isinstance(name, str) for name in key):
            return self[self._find_elements(key)]
        is_supported = type(key) in (int, slice, list, range, np.ndarray, type(...))
        selected = (
            np.arange(len(self))[cast(Any, key)]
            if is_supported or isinstance(key, np.integer)
            else None
        )
        if selected is None or selected.ndim > 1:
            raise TypeError(
                f"the index {key!r:.80} is not an integer, a column name, a slice, or a list or "
                "array of those or of booleans; a value has one dimension"
            )
        indexes = np.atleast_1d(selected).tolist()
        entries = [[row, column, 1] for row, column in enumerate(indexes)]
        names = self.node.names if selected.ndim == 1 else None
        value = Value(
            Node(
                "affine",
                (self.node,),
                len(indexes),
                {"row_count": len(indexes), "entries": entries},
                names=None if names is None else tuple(names[index] for index in indexes),
                is_selection=True,
                is_scalar=selected.ndim == 0,
                is_condition=_is_condition(self.node, indexes),
            )
        )
        if type(key) in (slice, type(...)):
            value._aliases = self._aliases
            value._aliases[id(value)] = value
        return value

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if method != "__call__" or options or ufunc.__name__ not in UFUNCS:
            return NotImplemented
        return UFUNCS[ufunc.__name__](*inputs)

    def __array_function__(self, function: Any, _types: Any, arguments: Any, options: Any) -> Any:
        if function not in ARRAY_FUNCTIONS:
            return NotImplemented
        return ARRAY_FUNCTIONS[function](*arguments, **options)

    def apply_affine(self, weights: ConstantLike, bias: ConstantLike = 0) -> "Value":
        """Return `weights @ self + bias`."""
        return self._apply_weights(convert_constant(weights, "weights", max_ndim=2), bias)

    def sum(self) -> "Value":
        """Return the sum of each record's elements, as a vector of length 1."""
        return Value(Node("sum", (self.node,), 1, is_scalar=True))

    def mean(self) -> "Value":
        """Return the mean of each record's elements, as a vector of length 1."""
        return self.sum() / len(self)

    def sum_records(self) -> "Value":
        """Return the element-wise sum over the batch. The circuit must set `max_records`."""
        return map_elements("sum_records", self)

    def mean_records(self) -> "Value":
        """Return the element-wise mean over the batch's actual records."""
        return map_elements("mean_records", self)

    def var_records(self) -> "Value":
        """Return the element-wise variance over the batch, as `np.var(records, axis=0)`."""
        mean = self.mean_records()
        if is_complex(self):
            return (self * self.conjugate()).mean_records() - mean * mean.conjugate()
        return (self * self).mean_records() - mean * mean

    def count_records(self) -> "Value":
        """Return the number of records in the batch, as a vector of length 1."""
        return Value(Node("count_records", (self.node,), 1, is_scalar=True))

    def rotate(self, steps: int) -> "Value":
        """Return y with `y[i] = self[(i + steps) % len(self)]`, as `np.roll(self, -steps)`."""
        return Value(Node("rotate", (self.node,), len(self), {"steps": operator.index(steps)}))

    def rolling_sum(self, window: int) -> "Value":
        """Return the sum of each complete window of `window` elements."""
        window = operator.index(window)
        length = self._count_windows(window)
        return Value(Node("rolling_sum", (self.node,), length, {"window": window}))

    def convolve(self, kernel: ArrayLike, dilation: int = 1) -> "Value":
        """Return y with `y[i] = sum(kernel[k] * self[i + k * dilation])`, as `np.correlate`."""
        taps = np.atleast_1d(convert_constant(kernel, "kernel").align())
        dilation = operator.index(dilation)
        length = self._count_windows((len(taps) - 1) * dilation + 1)
        fields = {"kernel": taps.tolist(), "dilation": dilation}
        return Value(Node("convolve", (self.node,), length, fields))

    def evaluate_polynomial(
        self,
        coefficients: "ArrayLike | np.poly1d | np.polynomial.Polynomial | np.polynomial.Chebyshev",
    ) -> "Value":
        """Apply a polynomial to each element. A list or array starts with the lowest degree."""
        if isinstance(coefficients, np.poly1d):
            return self.evaluate_polynomial(coefficients.coefficients[::-1])
        if isinstance(coefficients, np.polynomial.Polynomial):
            offset, scale = coefficients.mapparms()
            return (self * float(scale) + float(offset)).evaluate_polynomial(coefficients.coef)
        if isinstance(coefficients, np.polynomial.Chebyshev):
            series = coefficients.convert(coefficients.domain, window=(-1, 1))
            minimum, maximum = map(float, series.domain)
            return map_elements(
                "chebyshev", self, coefficients=series.coef.tolist(), min=minimum, max=maximum
            )
        numbers = convert_constant(coefficients, "coefficients").align()
        return map_elements("polynomial", self, coefficients=numbers.tolist())

    def conjugate(self) -> "Value":
        """Return the complex conjugate."""
        return map_elements("conjugate", self)

    def switch_key(self, target: str) -> "Value":
        """Return this value under the named secret `target`. Valid only as an output."""
        return map_elements("switch_key", self, target=target)

    def _find_elements(self, names: Sequence[Any]) -> list[int]:
        if self.node.names is None:
            raise InvalidCircuitError(
                f"the value has no names to look up {names[0]!r}; declare the input's columns"
            )
        try:
            return match_columns(names, self.node.names, "the index")
        except InvalidInputError as error:
            raise InvalidCircuitError(str(error)) from None

    def _mark_condition(self) -> "Value":
        return Value(replace(self.node, is_condition=True))

    def _count_windows(self, window: int) -> int:
        if not 1 <= window <= len(self):
            raise InvalidCircuitError(f"window is {window}, expected 1 to {len(self)}")
        return len(self) - window + 1

    def _assign(self, result: "Value") -> "Value":
        """Complete an in-place operator. As in NumPy, it changes a vector but not a scalar."""
        if self.node.is_scalar:
            return result
        if len(self._aliases) > 1:
            raise TypeError(
                "an in-place operator would also change a slice of this value, or the value that "
                "it is a slice of; write a = a + b instead of a += b"
            )
        if len(result) != len(self):
            raise TypeError(
                f"an in-place operator cannot change the length from {len(self)} to {len(result)}"
            )
        self.node = replace(result.node, is_scalar=False)
        return self

    def _apply_weights(self, weights: Constant, bias: ConstantLike) -> "Value":
        matrix: Floats = np.atleast_2d(weights.align(self.node.names))
        if matrix.shape[1] != len(self):
            raise InvalidCircuitError(
                f"weights of shape {matrix.shape} do not fit a vector of length {len(self)}"
            )
        names = weights.get_names(-2)
        offsets = convert_constant(bias, "bias").align(names)
        fields = {"weights": matrix.tolist(), "bias": offsets.tolist()}
        is_scalar = weights.numbers.ndim == 1 and offsets.ndim == 0
        return Value(Node("affine", (self.node,), len(matrix), fields, names, is_scalar=is_scalar))

    def _broadcast(self, length: int) -> Node:
        if len(self) == length:
            return self.node
        if len(self) != 1:
            raise InvalidCircuitError(f"lengths {len(self)} and {length} cannot be broadcast")
        return replace(self[[0] * length].node, names=None, is_selection=False)

    def combine(self, operation: str, other: Operand) -> "Value":
        """Apply the circuit language's element-wise `operation` of two operands."""
        if not isinstance(other, Value):
            return self._combine_constant(operation, convert_constant(other, "constant"))
        length = max(len(self), len(other))
        left, right = self._broadcast(length), other._broadcast(length)
        return Value(
            Node(
                operation,
                (left, right),
                length,
                names=_combine_names(left, right),
                is_selection=left.is_selection or right.is_selection,
                is_scalar=left.is_scalar and right.is_scalar,
            )
        )

    def _combine_constant(self, operation: str, constant: Constant) -> "Value":
        names = constant.get_names(-1) if self.node.is_scalar else self.node.names
        numbers = constant.align(names)
        operand = self.node if numbers.size == 1 else self._broadcast(numbers.size)
        return Value(
            replace(
                operand,
                operation=operation,
                operands=(operand,),
                fields={"constant": numbers.item() if numbers.size == 1 else numbers.tolist()},
                names=names if names and len(names) == operand.length else None,
                is_scalar=operand.is_scalar and numbers.ndim == 0,
                is_condition=False,
            )
        )


def is_complex(value: Value) -> bool:
    """Return whether `value` is computed from the elements of a complex input."""
    pending, visited = [value.node], set()
    while pending:
        node = pending.pop()
        if node.operation == "input" and node.fields.get("type") == "complex":
            return True
        if node not in visited and node.operation != "count_records":
            visited.add(node)
            pending += node.operands
    return False


def map_elements(operation: str, value: Value, **fields: object) -> Value:
    """Apply an operation that keeps the length and the names."""
    if not isinstance(value, Value):
        raise TypeError(f"{operation} takes a keylease.Value, but got a {type(value).__name__}")
    return Value(
        replace(
            value.node,
            operation=operation,
            operands=(value.node,),
            fields=fields,
            is_condition=False,
        )
    )


def check_condition(value: object) -> Value:
    """Return `value`, or raise `TypeError` unless each of its elements is known to be 1 or 0."""
    if isinstance(value, Value) and _is_condition(value.node, range(len(value))):
        return value
    raise TypeError(
        f"{value!r:.80} is not a condition; use a comparison, or an input element with minimum 0, "
        "maximum 1 and resolution 1"
    )


def _is_condition(node: Node, indexes: Sequence[int]) -> bool:
    if node.operation != "input":
        return node.is_condition

    def has_field(name: str, expected: float) -> bool:
        numbers: Any = node.fields.get(name)
        if isinstance(numbers, list):
            return all(numbers[index] == expected for index in indexes)
        return bool(numbers == expected)

    return has_field("resolution", 1) and has_field("min", 0) and has_field("max", 1)


def _combine_names(left: Node, right: Node) -> tuple[str, ...] | None:
    """Return the names of an element-wise result. Two values are combined by position."""
    if left.names is None or right.names is None or left.names == right.names:
        return left.names or right.names
    if set(left.names) == set(right.names) and not (left.is_selection or right.is_selection):
        raise InvalidCircuitError(
            f"the operands have the same columns in different orders, {list(left.names)!s:.120} "
            f"and {list(right.names)!s:.120}; declare them in one order, or reorder one by indexing"
        )
    return None
