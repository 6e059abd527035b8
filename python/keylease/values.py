"""Symbolic vectors, from which circuits are written with NumPy-style operators."""

import enum
import itertools
import operator
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, NoReturn, TypeAlias, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from keylease._constants import Constant, convert_constant, match_labels
from keylease._numbers import Floats
from keylease._tables import match_all_columns, match_columns
from keylease.errors import InvalidCircuitError, InvalidInputError

# NumPy's ufuncs, by name, and its functions that accept a Value. `_numpy_functions` fills both.
UFUNCS: dict[str, Callable[..., Any]] = {}
ARRAY_FUNCTIONS: dict[object, Callable[..., Any]] = {}

ConstantLike: TypeAlias = "ArrayLike | Mapping[str, float]"
Operand: TypeAlias = "Value | ConstantLike"
# An operand whose elements are combined by position.
AlignedOperand: TypeAlias = "Value | Floats"

# Far above the compiler's limit on the degree. It bounds the list of coefficients.
_MAX_EXPONENT = 1 << 16


class NameOrder(enum.IntEnum):
    """What determined the order of a value's names. A result has the greatest of its operands'."""

    DECLARATION = enum.auto()
    SELECTION_BY_INDEX = enum.auto()
    SELECTION_BY_NAME = enum.auto()
    # The user did not choose this order, so the value is matched by label, as a constant is.
    CONSTANT_LABELS = enum.auto()


class NumpyCall(NamedTuple):
    """A NumPy function, by name, with arguments that are combined by position."""

    name: str
    arguments: tuple["Node | NDArray[Any]", ...]

    def list_nodes(self) -> list["Node"]:
        """Return the arguments that are no constants."""
        return [item for item in self.arguments if isinstance(item, Node)]


@dataclass(frozen=True, eq=False, repr=False)
class Node:
    """An operation of the circuit language, or an input.

    A node with another operation or other operands is constructed, never copied with `replace`, so
    that it inherits only the attributes that are named.

    Attributes:
        fields: The operation's other JSON fields. A `multiply` that stands for a division also has
            `divisors`, the constant that was inverted, which is not written.
        names: The name of each element, by which labelled constants are matched.
        is_scalar: Whether NumPy would give a scalar instead of an array of length 1.
        is_condition: Whether every element is known to be 1 or 0.
        is_boolean: Whether it is a condition to which NumPy would give the dtype `bool`.
        numpy_call: What the user wrote, if it rounds otherwise than `operation` and `operands` do.
    """

    operation: str
    operands: tuple["Node", ...]
    length: int
    fields: dict[str, object] = field(default_factory=dict)
    names: tuple[str, ...] | None = None
    name_order: NameOrder = NameOrder.DECLARATION
    is_scalar: bool = False
    is_condition: bool = False
    is_boolean: bool = False
    numpy_call: NumpyCall | None = None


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
        return combine_operands("subtract", other, self)

    def __rmul__(self, other: ConstantLike) -> "Value":
        return self * other

    def __neg__(self) -> "Value":
        if self.node.is_boolean:
            raise TypeError("a comparison cannot be negated by -; write ~a, or -1 * a for numbers")
        return self * -1

    def __abs__(self) -> "Value":
        return Value(self.node) if self.node.is_boolean else map_elements("abs", self)

    def __round__(self, ndigits: int = 0) -> "Value":
        return map_elements("round", self, resolution=10.0 ** -operator.index(ndigits))

    def __truediv__(self, divisor: Operand) -> "Value":
        if isinstance(divisor, Value):
            return self.combine("divide", divisor)
        divisors = convert_constant(divisor, "divisor")
        if not divisors.numbers.all():
            raise InvalidCircuitError("divisor contains zero")
        node = combine_operands("divide", self, divisors).node
        numbers = cast("float | list[float]", node.fields["constant"])
        fields = {"constant": np.divide(1, numbers).tolist(), "divisors": numbers}
        return Value(_derive_node(node, "multiply", node.operands, fields))

    def __rtruediv__(self, dividend: ConstantLike) -> "Value":
        quotient = map_elements("inverse", self) * dividend
        return record_call(quotient, "divide", *reversed(align_operands([self, dividend]).operands))

    def __pow__(self, exponent: Operand) -> "Value":
        if isinstance(exponent, Value):
            power = map_elements("exp", exponent * map_elements("log", self))
            return record_call(power, "power", *reversed(align_operands([exponent, self]).operands))
        exponents = convert_constant(exponent, "exponent")
        if exponents.numbers.ndim > 0:
            power = map_elements("exp", map_elements("log", self) * exponent)
        elif (number := float(exponents.numbers)).is_integer() and 0 <= number <= _MAX_EXPONENT:
            power = self.evaluate_polynomial([0] * int(number) + [1])
        else:
            power = map_elements("power", self, exponent=number)
        return record_call(power, "power", *align_operands([self, exponents]).operands)

    def __rpow__(self, base: ConstantLike) -> "Value":
        bases = convert_constant(base, "base")
        if (bases.numbers <= 0).any():
            raise InvalidCircuitError(f"the base of ** is {base!r:.80}, expected positive numbers")
        logarithms = replace(bases, numbers=np.log(bases.numbers), is_boolean=False)
        power = map_elements("exp", combine_operands("multiply", self, logarithms))
        return record_call(power, "power", *reversed(align_operands([self, bases]).operands))

    def __gt__(self, other: Operand) -> "Value":
        return mark_boolean(self.combine("greater", other))

    def __ge__(self, other: Operand) -> "Value":
        return mark_boolean(self.combine("greater_equal", other))

    def __lt__(self, other: Operand) -> "Value":
        return ~(self >= other)

    def __le__(self, other: Operand) -> "Value":
        return ~(self > other)

    def __invert__(self) -> "Value":
        return mark_boolean(1 - check_condition(self))

    def __and__(self, other: "Value") -> "Value":
        return mark_boolean(check_condition(self) * check_condition(other))

    def __or__(self, other: "Value") -> "Value":
        return ~(~self & ~check_condition(other))

    def __matmul__(self, other: Operand) -> "Value":
        if isinstance(other, Value):
            if len(other) != len(self):
                raise InvalidCircuitError(f"lengths {len(self)} and {len(other)} differ")
            _check_boolean_product(self, other)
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
            return self._select(self._find_elements(key), NameOrder.SELECTION_BY_NAME)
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
        value = self._select(np.atleast_1d(selected).tolist(), NameOrder.SELECTION_BY_INDEX)
        if selected.ndim == 0:
            return replace_names(Value(replace(value.node, is_scalar=True)))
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
        node = Node("rotate", (self.node,), len(self), {"steps": operator.index(steps)})
        is_condition = is_zero_or_one(self)
        return Value(replace(node, is_condition=is_condition, is_boolean=self.node.is_boolean))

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

    def _select(self, indexes: Sequence[int], name_order: NameOrder) -> "Value":
        entries = [[row, column, 1] for row, column in enumerate(indexes)]
        names = self.node.names
        return Value(
            Node(
                "affine",
                (self.node,),
                len(indexes),
                {"row_count": len(indexes), "entries": entries},
                names=None if names is None else tuple(names[index] for index in indexes),
                name_order=self.node.name_order if has_constant_labels(self) else name_order,
                is_condition=_is_condition(self.node, indexes),
                is_boolean=self.node.is_boolean,
            )
        )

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
        if self.node.is_boolean and not result.node.is_boolean:
            raise TypeError(
                "an in-place operator cannot store numbers in a comparison; start from 1 * a"
            )
        if None not in (self.node.names, result.node.names) and has_constant_labels(self):
            # As in pandas, the target keeps its order.
            indexes = match_labels(self.node.names, result.node.names or (), "the operand")
            result = replace_names(_reorder(result, indexes), self.node.names, self.node.name_order)
        self.node = replace(result.node, is_scalar=False)
        return self

    def _apply_weights(self, weights: Constant, bias: ConstantLike) -> "Value":
        matrix: Floats = np.atleast_2d(weights.align(self.node.names))
        if matrix.shape[1] != len(self):
            raise InvalidCircuitError(
                f"weights of shape {matrix.shape} do not fit a vector of length {len(self)}"
            )
        _check_boolean_product(self, weights)
        names = weights.get_names(-2)
        offsets = convert_constant(bias, "bias").align(names)
        fields = {"weights": matrix.tolist(), "bias": offsets.tolist()}
        is_scalar = weights.numbers.ndim == 1 and offsets.ndim == 0
        node = Node("affine", (self.node,), len(matrix), fields, is_scalar=is_scalar)
        return replace_names(Value(node), names, NameOrder.CONSTANT_LABELS)

    def _broadcast(self, length: int) -> Node:
        if len(self) == length:
            return self.node
        if len(self) != 1:
            raise InvalidCircuitError(f"lengths {len(self)} and {length} cannot be broadcast")
        return self[[0] * length].node

    def combine(self, operation: str, other: Operand) -> "Value":
        """Apply the circuit language's element-wise `operation` of two operands."""
        return combine_operands(operation, self, other)


@dataclass(frozen=True)
class Alignment:
    """The operands of an element-wise function in one order, and the names of its result.

    Attributes:
        is_boolean: For each operand, whether NumPy would give it the dtype `bool`.
    """

    operands: list[AlignedOperand]
    is_boolean: list[bool]
    names: tuple[str, ...] | None
    name_order: NameOrder

    def label_result(self, result: AlignedOperand, *, is_boolean: bool) -> Value:
        """Return the `result` of `combine_by_position` on the operands, with its names and type."""
        value = replace_names(cast(Value, result), self.names, self.name_order)
        return mark_boolean(value) if is_boolean else value


def align_operands(operands: Sequence["Operand | Constant"]) -> Alignment:
    """Match labels with names. Every function of several vectors orders its operands here.

    A constant's labels, and names that came from those, are matched with the names of the other
    values, or else with each other. All other operands are combined by position.
    """
    items = [
        item if isinstance(item, Value | Constant) else convert_constant(item, "constant")
        for item in operands
    ]
    labels = list(map(_get_labels, items))
    length = max(len(item) if isinstance(item, Value) else item.numbers.size for item in items)
    positional_nodes = [
        item.node
        for item, item_labels in zip(items, labels, strict=True)
        if isinstance(item, Value) and item_labels is None and len(item) == length
        if length > 1 or item.node.names
    ]
    if positional_nodes:
        names = _combine_names(positional_nodes)
        name_order = max(
            (node.name_order for node in positional_nodes if node.names),
            default=NameOrder.DECLARATION,
        )
    else:
        value_labels = [_get_labels(item) for item in items if isinstance(item, Value)]
        names = next(filter(None, value_labels + labels), None)
        name_order = NameOrder.CONSTANT_LABELS
    aligned: list[AlignedOperand] = []
    for item, item_labels in zip(items, labels, strict=True):
        if isinstance(item, Constant):
            aligned.append(item.align(names))
        elif item_labels is None or item_labels == names:
            aligned.append(item)
        else:
            description = "a value that is computed from a labelled constant"
            aligned.append(_reorder(item, match_labels(names, item_labels, description)))
    return Alignment(aligned, list(map(_is_boolean, items)), names, name_order)


def combine_operands(
    operation: str, left: "Operand | Constant", right: "Operand | Constant"
) -> Value:
    """Apply the circuit language's element-wise `operation`. One operand is a value."""
    alignment = align_operands([left, right])
    is_boolean = all(alignment.is_boolean) and operation != "divide"
    if is_boolean and operation in ("add", "subtract"):
        raise TypeError(
            f"NumPy does not {operation} two comparisons as numbers; write 1 * a "
            f"{'+' if operation == 'add' else '-'} b for numbers, or a | b for a logical or"
        )
    result = combine_by_position(operation, *alignment.operands)
    return alignment.label_result(result, is_boolean=is_boolean)


def combine_by_position(
    operation: str, left: AlignedOperand, right: AlignedOperand
) -> AlignedOperand:
    """Apply `operation` to numbers. The result has no names, and is no condition."""
    if not isinstance(left, Value):
        if not isinstance(right, Value):
            return cast(Floats, getattr(np, operation)(left, right))
        if operation == "subtract":
            return combine_by_position("add", right * -1, left)
        return combine_by_position(operation, right, left)
    if isinstance(right, Value):
        length = max(len(left), len(right))
        nodes = left._broadcast(length), right._broadcast(length)
        return Value(Node(operation, nodes, length, is_scalar=all(n.is_scalar for n in nodes)))
    node = left.node if right.size == 1 else left._broadcast(right.size)
    fields = {"constant": right.item() if right.size == 1 else right.tolist()}
    is_scalar = node.is_scalar and right.ndim == 0
    return Value(Node(operation, (node,), node.length, fields, is_scalar=is_scalar))


def replace_names(
    value: Value,
    names: tuple[str, ...] | None = None,
    name_order: NameOrder = NameOrder.DECLARATION,
) -> Value:
    """Return `value` with `names`, or without any. It must not be an input."""
    name_order = NameOrder.DECLARATION if names is None else name_order
    return Value(replace(value.node, names=names, name_order=name_order))


def mark_boolean(value: Value) -> Value:
    """Return `value`, whose elements are 1 or 0, with the dtype `bool`. It must not be an input."""
    return Value(replace(value.node, is_condition=True, is_boolean=True))


def record_call(result: Value, name: str, *arguments: AlignedOperand) -> Value:
    """Return `result`, which stands for NumPy's function `name`. It must not be an input."""
    items = tuple(item.node if isinstance(item, Value) else np.asarray(item) for item in arguments)
    return Value(replace(result.node, numpy_call=NumpyCall(name, items)))


def sort_topologically(
    outputs: Iterable[Node],
    list_operands: Callable[[Node], Sequence[Node]] = operator.attrgetter("operands"),
) -> list[Node]:
    """Return `outputs` and the nodes that they depend on, each after its operands."""
    ordered: dict[Node, None] = {}
    stack = list(outputs)[::-1]
    while stack:
        unvisited = [operand for operand in list_operands(stack[-1]) if operand not in ordered]
        if unvisited:
            stack.extend(reversed(unvisited))
        else:
            ordered[stack.pop()] = None
    return list(ordered)


def has_constant_labels(value: Value) -> bool:
    """Return whether the names of `value` are the labels of a constant."""
    return value.node.name_order is NameOrder.CONSTANT_LABELS


def list_inputs(value: Value, excluded_operations: Sequence[str]) -> list[Node]:
    """Return the inputs that reach `value` through none of `excluded_operations`."""
    pending, visited = [value.node], set()
    while pending:
        node = pending.pop()
        if node not in visited and node.operation not in excluded_operations:
            visited.add(node)
            pending += node.operands
    return [node for node in visited if node.operation == "input"]


def is_complex(value: Value) -> bool:
    """Return whether `value` is computed from the elements of a complex input."""
    inputs = list_inputs(value, ["count_records"])
    return any(node.fields.get("type") == "complex" for node in inputs)


def map_elements(operation: str, value: Value, **fields: object) -> Value:
    """Apply an operation that keeps the length and the names."""
    if not isinstance(value, Value):
        raise TypeError(f"{operation} takes a keylease.Value, but got a {type(value).__name__}")
    return Value(_derive_node(value.node, operation, (value.node,), fields))


def is_zero_or_one(value: Value) -> bool:
    """Return whether each element of `value` is known to be 1 or 0."""
    return _is_condition(value.node, range(len(value)))


def check_condition(value: object) -> Value:
    """Return `value`, or raise `TypeError` unless each of its elements is known to be 1 or 0."""
    if isinstance(value, Value) and is_zero_or_one(value):
        return value
    raise TypeError(
        f"{value!r:.80} is not a condition; use a comparison, or an input element with minimum 0, "
        "maximum 1 and resolution 1"
    )


def _derive_node(
    source: Node, operation: str, operands: tuple[Node, ...], fields: dict[str, object]
) -> Node:
    """Return a new operation that has only the shape and the names of `source`."""
    return Node(
        operation,
        operands,
        source.length,
        fields,
        names=source.names,
        name_order=source.name_order,
        is_scalar=source.is_scalar,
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


def _is_boolean(operand: Value | Constant) -> bool:
    return operand.node.is_boolean if isinstance(operand, Value) else operand.is_boolean


def _check_boolean_product(left: Value, right: Value | Constant) -> None:
    if _is_boolean(left) and _is_boolean(right):
        raise TypeError("NumPy's @ of Booleans is a logical or; write (1 * a) @ b to count")


def _get_labels(operand: Value | Constant) -> tuple[str, ...] | None:
    if isinstance(operand, Constant):
        return operand.get_names(-1)
    return operand.node.names if has_constant_labels(operand) else None


def _reorder(value: Value, indexes: list[int]) -> Value:
    return value if indexes == list(range(len(value))) else value[indexes]


def _combine_names(nodes: Sequence[Node]) -> tuple[str, ...] | None:
    """Return the names of an element-wise result of `nodes`, which are combined by position."""
    named = [node for node in nodes if node.names]
    names = named[0].names if named else None
    for left, right in itertools.combinations(named, 2):
        if left.names == right.names:
            continue
        left_names, right_names = list(left.names or ()), list(right.names or ())
        try:
            indexes = match_all_columns(left_names, right_names, "the operand")
        except InvalidInputError:
            names = None
            continue
        if indexes == list(range(len(indexes))):
            continue
        # pandas would match these by label. Only indexes show that the user means positions.
        if max(left.name_order, right.name_order) is not NameOrder.SELECTION_BY_INDEX:
            raise InvalidCircuitError(
                f"the operands have the same columns in different orders, {left_names!s:.120} and "
                f"{right_names!s:.120}; select both in one order, or both by integer indexes"
            )
        names = None
    return names
