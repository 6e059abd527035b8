"""Symbolic vectors, from which circuits are written with NumPy-style operators."""

import operator
from collections.abc import Callable, Sequence
from typing import Any, NoReturn, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from keylease._records import Floats, Records, convert_numbers, is_data_frame, select_columns
from keylease.errors import InvalidCircuitError

Operand: TypeAlias = "Value | ArrayLike"

# The fraction of a column's observed width that is added to each end of its range.
DEFAULT_MARGIN = 0.25


class Value:
    """One vector per record. It behaves as a one-dimensional NumPy array of length `len(value)`."""

    # Makes pandas objects defer to the reflected operators.
    __pandas_priority__ = 5000

    def __init__(
        self, operation: str, operands: Sequence["Value"], length: int, /, **fields: object
    ) -> None:
        """Describe a node of the circuit language. Users start from `Input` instead."""
        self.operation = operation
        self.operands = tuple(operands)
        self.length = length
        self.fields = fields

    def __len__(self) -> int:
        return self.length

    def __repr__(self) -> str:
        return f"<keylease.Value {self.operation} of length {self.length}>"

    def __bool__(self) -> NoReturn:
        raise TypeError("an encrypted value has no truth value: circuits cannot branch")

    def __eq__(self, other: object) -> NoReturn:
        raise TypeError("encrypted values cannot be compared")

    def __add__(self, other: Operand) -> "Value":
        return self._combine("add", other)

    def __sub__(self, other: Operand) -> "Value":
        return self._combine("subtract", other)

    def __mul__(self, other: Operand) -> "Value":
        return self._combine("multiply", other)

    def __radd__(self, other: ArrayLike) -> "Value":
        return self + other

    def __rsub__(self, other: ArrayLike) -> "Value":
        return -self + other

    def __rmul__(self, other: ArrayLike) -> "Value":
        return self * other

    def __neg__(self) -> "Value":
        return self * -1

    def __truediv__(self, divisor: ArrayLike) -> "Value":
        divisors = _convert_constant(divisor, "divisor")
        if not divisors.all():
            raise InvalidCircuitError("divisor contains zero")
        return self * (1 / divisors)

    def __pow__(self, exponent: int) -> "Value":
        if not isinstance(exponent, int | np.integer) or exponent < 1:
            raise InvalidCircuitError(f"exponent is {exponent!r}, expected a positive integer")
        return self.evaluate_polynomial(np.eye(1, exponent + 1, exponent)[0])

    def __matmul__(self, other: Operand) -> "Value":
        if isinstance(other, Value):
            if other.length != self.length:
                raise InvalidCircuitError(f"lengths {self.length} and {other.length} differ")
            return (self * other).sum()
        return self.apply_affine(_convert_constant(other, "weights").T)

    def __rmatmul__(self, other: ArrayLike) -> "Value":
        return self.apply_affine(other)

    def __getitem__(self, key: int | slice | Sequence[int]) -> "Value":
        indexes = np.atleast_1d(np.arange(self.length)[key]).tolist()
        entries = [[row, column, 1] for row, column in enumerate(indexes)]
        return Value("affine", [self], len(indexes), row_count=len(indexes), entries=entries)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if method != "__call__" or options:
            return NotImplemented
        if ufunc.__name__ in _UNARY_UFUNCS:
            return _UNARY_UFUNCS[ufunc.__name__](self)
        forward_name, reflected_name = _BINARY_UFUNCS.get(ufunc.__name__, ("", ""))
        name, other = (
            (forward_name, inputs[-1]) if inputs[0] is self else (reflected_name, inputs[0])
        )
        return getattr(self, name)(other) if name else NotImplemented

    def __array_function__(self, function: Any, _types: Any, arguments: Any, options: Any) -> Any:
        if function not in _ARRAY_FUNCTIONS:
            return NotImplemented
        return _ARRAY_FUNCTIONS[function](*arguments, **options)

    def apply_affine(self, weights: ArrayLike, bias: ArrayLike = 0) -> "Value":
        """Return `weights @ self + bias`."""
        matrix = np.atleast_2d(_convert_constant(weights, "weights"))
        if matrix.ndim != 2 or matrix.shape[1] != self.length:
            raise InvalidCircuitError(
                f"weights of shape {matrix.shape} do not fit a vector of length {self.length}"
            )
        offsets = _convert_constant(bias, "bias").tolist()
        return Value("affine", [self], len(matrix), weights=matrix.tolist(), bias=offsets)

    def sum(self) -> "Value":
        """Return the sum of each record's elements, as a vector of length 1."""
        return Value("sum", [self], 1)

    def mean(self) -> "Value":
        """Return the mean of each record's elements, as a vector of length 1."""
        return self.sum() / self.length

    def sum_records(self) -> "Value":
        """Return the element-wise sum over the batch. The circuit must set `max_records`."""
        return Value("sum_records", [self], self.length)

    def rotate(self, steps: int) -> "Value":
        """Return y with `y[i] = self[(i + steps) % len(self)]`, as `np.roll(self, -steps)`."""
        return Value("rotate", [self], self.length, steps=operator.index(steps))

    def rolling_sum(self, window: int) -> "Value":
        """Return the sum of each complete window of `window` elements."""
        window = operator.index(window)
        return Value("rolling_sum", [self], self._count_windows(window), window=window)

    def convolve(self, kernel: ArrayLike, dilation: int = 1) -> "Value":
        """Return y with `y[i] = sum(kernel[k] * self[i + k * dilation])`, as `np.correlate`."""
        taps = np.atleast_1d(_convert_constant(kernel, "kernel"))
        dilation = operator.index(dilation)
        length = self._count_windows((len(taps) - 1) * dilation + 1)
        return Value("convolve", [self], length, kernel=taps.tolist(), dilation=dilation)

    def evaluate_polynomial(self, coefficients: ArrayLike) -> "Value":
        """Apply a polynomial to each element. `coefficients` start with the lowest degree."""
        numbers = _convert_constant(coefficients, "coefficients").tolist()
        return Value("polynomial", [self], self.length, coefficients=numbers)

    def conjugate(self) -> "Value":
        """Return the complex conjugate."""
        return Value("conjugate", [self], self.length)

    def switch_key(self, target: str) -> "Value":
        """Return this value under the named secret `target`. Valid only as an output."""
        return Value("switch_key", [self], self.length, target=target)

    def _count_windows(self, window: int) -> int:
        if not 1 <= window <= self.length:
            raise InvalidCircuitError(f"window is {window}, expected 1 to {self.length}")
        return self.length - window + 1

    def _broadcast(self, length: int) -> "Value":
        if self.length == length:
            return self
        if self.length != 1:
            raise InvalidCircuitError(f"lengths {self.length} and {length} cannot be broadcast")
        return self[[0] * length]

    def _combine(self, operation: str, other: Operand) -> "Value":
        if isinstance(other, Value):
            length = max(self.length, other.length)
            return Value(operation, [self._broadcast(length), other._broadcast(length)], length)
        constant = _convert_constant(other, "constant")
        if constant.size == 1:
            return Value(operation, [self], self.length, constant=constant.item())
        operand = self._broadcast(constant.size)
        return Value(operation, [operand], operand.length, constant=constant.tolist())


class Input(Value):
    """An encrypted input, with the range that the client enforces and the error bound assumes."""

    def __init__(
        self,
        name: str,
        length: int | None = None,
        *,
        minimum: ArrayLike,
        maximum: ArrayLike,
        columns: Sequence[str] | None = None,
        is_complex: bool = False,
    ) -> None:
        """Declare an input.

        Args:
            name: The input's name in the circuit.
            length: The elements per record. By default, what `columns` and the ranges imply.
            minimum: The smallest valid value: one number, or one per element.
            maximum: The largest valid value: one number, or one per element.
            columns: The names by which the columns of a data frame or CSV file are matched.
            is_complex: Whether elements are complex. The range then applies to both parts.
        """
        lower = _convert_constant(minimum, "minimum")
        upper = _convert_constant(maximum, "maximum")
        if length is None:
            named_length = 0 if columns is None else len(columns) // (2 if is_complex else 1)
            length = max(lower.size, upper.size, named_length)
        length = operator.index(length)
        fields = {"name": name, "length": length, "min": lower.tolist(), "max": upper.tolist()}
        if columns is not None:
            fields["columns"] = list(columns)
        if is_complex:
            fields["type"] = "complex"
        super().__init__("input", [], length, **fields)
        self.name = name
        self.minimum = lower
        self.maximum = upper

    @classmethod
    def from_samples(
        cls,
        name: str,
        samples: Records,
        *,
        margin: float = DEFAULT_MARGIN,
        columns: Sequence[str] | None = None,
    ) -> "Input":
        """Declare a real input whose ranges are those of `samples`, widened by `margin`.

        The ranges become part of the circuit, which the service can read. A data frame's column
        names are the default `columns`.
        """
        if is_data_frame(samples):
            if columns is None and all(isinstance(label, str) for label in samples.columns):
                columns = list(samples.columns)
            if columns is not None:
                samples = select_columns(samples, columns)
        matrix = convert_numbers(samples, "samples")
        if matrix.ndim != 2 or matrix.size == 0 or np.isnan(matrix).all(axis=0).any():
            raise InvalidCircuitError(
                f"samples of shape {matrix.shape} must be a matrix with a number in each column"
            )
        if not margin >= 0:
            raise InvalidCircuitError(f"margin is {margin}, expected at least 0")
        lower, upper = np.nanmin(matrix, axis=0), np.nanmax(matrix, axis=0)
        slack = margin * np.where(upper > lower, upper - lower, np.maximum(np.abs(upper), 1))
        return cls(name, minimum=lower - slack, maximum=upper + slack, columns=columns)


def sigmoid(value: Value) -> Value:
    """Return `1 / (1 + exp(-value))`, element-wise."""
    return Value("sigmoid", [value], value.length)


def tanh(value: Value) -> Value:
    """Return the hyperbolic tangent, element-wise."""
    return Value("tanh", [value], value.length)


def exp(value: Value) -> Value:
    """Return the exponential, element-wise."""
    return Value("exp", [value], value.length)


def _convert_constant(constant: object, description: str) -> Floats:
    array = np.asarray(None if isinstance(constant, Value) else constant)
    if array.dtype.kind not in "biuf" or not np.isfinite(array).all():
        raise InvalidCircuitError(f"{description} must be finite real numbers, got {constant!r}")
    return array.astype(np.float64)


_UNARY_UFUNCS: dict[str, Callable[[Value], Value]] = {
    "conjugate": Value.conjugate,
    "exp": exp,
    "expit": sigmoid,
    "negative": operator.neg,
    "square": lambda value: value * value,
    "tanh": tanh,
}

# The methods for a value as the left operand and as the right one.
_BINARY_UFUNCS = {
    "add": ("__add__", "__radd__"),
    "divide": ("__truediv__", ""),
    "matmul": ("__matmul__", "__rmatmul__"),
    "multiply": ("__mul__", "__rmul__"),
    "power": ("__pow__", ""),
    "subtract": ("__sub__", "__rsub__"),
}

_ARRAY_FUNCTIONS: dict[object, Callable[..., Value]] = {
    np.dot: operator.matmul,
    np.mean: Value.mean,
    np.roll: lambda value, shift: value.rotate(-shift),
    np.sum: Value.sum,
}
