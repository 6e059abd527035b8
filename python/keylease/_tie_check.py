"""Compares the ties of a traced formula's computed constants with this program's own NumPy.

A circuit does not determine how NumPy rounds `log`, `exp` or `**`. So the compiler cannot tell
`np.log(7)` from the next double, and gives both a tie.
"""

import math
import operator
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from fractions import Fraction
from typing import Any, TypeAlias

import numpy as np

from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError
from keylease.values import Node, NumpyCall, sort_topologically

# An input, and the index of one of its elements.
Column: TypeAlias = tuple[Node, int]
# Returns the circuit's results of some comparisons, for a matrix of records per input.
Evaluator: TypeAlias = Callable[[Sequence[Node], Mapping[Node, Floats]], list[Floats]]

COMPARISONS = ("greater", "greater_equal")
# Of all the arrays that one evaluation holds.
_MAX_ELEMENT_COUNT = 1 << 22
# Of the records near a threshold that the circuit evaluates, per comparison.
_MAX_TIE_COUNT = 512
# Of the operands' largest magnitude. It exceeds every tolerance of a tie.
_RELATIVE_TIE_DISTANCE = 1e-13
_MAX_FRACTION_PART = 100_000
# The typical number of evaluations in a bisection.
_LINE_COST = 16

_UFUNC_NAMES = (
    *COMPARISONS,
    *("add", "subtract", "multiply", "divide", "minimum", "maximum", "abs", "sqrt", "tanh"),
    *("exp", "exp2", "expm1", "log", "log10", "log1p", "log2", "where"),
)
_FUNCTIONS: dict[str, Callable[..., Any]] = {name: getattr(np, name) for name in _UFUNC_NAMES} | {
    "concatenate": lambda *parts: np.concatenate(parts, axis=1),
    "interp": np.interp,
    "power": operator.pow,
    "relu": lambda values: np.maximum(values, 0),
    "select": lambda values, indexes: np.take(values, indexes, axis=1),
    "sum": lambda values: values.sum(axis=1, keepdims=True),
}
# NumPy's scalars take `**` from the C library, which may round otherwise than its arrays do.
_SCALAR_FUNCTIONS = _FUNCTIONS | {"power": np.vectorize(math.pow)}


def is_short(number: float) -> bool:
    """Return whether `number` is a decimal of up to 12 digits."""
    return float(f"{number:.12g}") == number


def _read_fraction(number: float) -> Fraction:
    """Return the simple fraction that `number` stands for, or else its shortest decimal."""
    fraction = Fraction(number).limit_denominator(_MAX_FRACTION_PART)
    is_simple = float(fraction) == number and abs(fraction.numerator) <= _MAX_FRACTION_PART
    return fraction if is_simple else Fraction(repr(number))


def _is_computed(number: float) -> bool:
    return (
        not is_short(number)
        and max(map(abs, _read_fraction(number).as_integer_ratio())) > _MAX_FRACTION_PART
    )


def _get_call(node: Node) -> NumpyCall:
    """Return the call that `node` was traced from. `_FUNCTIONS` may lack its function."""
    fields: dict[str, Any] = node.fields
    if node.numpy_call is not None:
        return node.numpy_call
    if "divisors" in fields:
        return NumpyCall("divide", (*node.operands, np.asarray(fields["divisors"])))
    if "knots" in fields:
        points = (np.asarray(fields["knots"]), np.asarray(fields["values"]))
        return NumpyCall("interp", (*node.operands, *points))
    if "constant" in fields:
        return NumpyCall(node.operation, (*node.operands, np.asarray(fields["constant"])))
    if node.operation == "affine" and fields.keys() == {"row_count", "entries"}:
        entries = np.reshape(fields["entries"], (-1, 3))
        if np.array_equal(entries[:, 0], range(node.length)) and (entries[:, 2] == 1).all():
            return NumpyCall("select", (*node.operands, entries[:, 1].astype(int)))
    if node.operation == "rotate":
        indexes = np.roll(np.arange(node.length), -fields["steps"])
        return NumpyCall("select", (*node.operands, indexes))
    return NumpyCall(node.operation, node.operands)


def _list_nodes(outputs: Sequence[Node]) -> list[Node]:
    return sort_topologically(outputs, lambda node: _get_call(node).list_nodes())


def _evaluate_nodes(
    nodes: Sequence[Node], inputs: Mapping[Node, Floats], functions: Mapping[str, Any]
) -> dict[Node, Floats]:
    values = dict(inputs)
    for node in nodes:
        if node.operation != "input":
            name, arguments = _get_call(node)
            result = functions[name](
                *(values[item] if isinstance(item, Node) else item[()] for item in arguments)
            )
            values[node] = np.asarray(result, dtype=float)
    return values


def _list_columns(nodes: Sequence[Node]) -> tuple[Column, ...]:
    columns: dict[Column, None] = {}
    for node in nodes:
        call = _get_call(node)
        for operand in call.list_nodes():
            if operand.operation == "input":
                indexes: Any = call.arguments[1] if call.name == "select" else range(operand.length)
                columns |= dict.fromkeys((operand, int(index)) for index in indexes)
    return tuple(columns)


def _get_field(column: Column, name: str) -> float:
    numbers: Any = column[0].fields.get(name, 0)
    return float(numbers[column[1]] if isinstance(numbers, list) else numbers)


class _Grid:
    """The valid values of some columns. A matrix of offsets has a row of indexes per column."""

    def __init__(self, columns: Sequence[Column]) -> None:
        self.columns = columns
        self.sizes: list[int] = []
        # Per column, the least multiple and the resolution.
        self._axes: list[tuple[int, Fraction]] = []
        for column in columns:
            minimum, maximum, step = (
                _read_fraction(_get_field(column, name)) for name in ("min", "max", "resolution")
            )
            first = math.ceil(minimum / step)
            self.sizes.append(max(1, math.floor(maximum / step) - first + 1))
            self._axes.append((first, step))

    def make_records(self, offsets: Floats) -> dict[Node, Floats]:
        inputs = {
            node: np.full((offsets.shape[1], node.length), node.fields["min"], dtype=float)
            for node in dict(self.columns)
        }
        for (node, index), (first, step), row in zip(
            self.columns, self._axes, offsets, strict=True
        ):
            inputs[node][:, index] = (row + first) * float(step.numerator) / float(step.denominator)
        return inputs


def _draw_offsets(sizes: Sequence[int], max_count: int) -> Floats:
    """Return every combination of indexes below `sizes`, or `max_count` random ones."""
    if math.prod(sizes) <= max_count:
        strides = np.cumprod([1, *sizes[:-1]])[:, np.newaxis]
        return np.asarray(np.arange(math.prod(sizes)) // strides % np.c_[list(sizes)], float)
    fractions = np.random.default_rng(0).random((len(sizes), max_count))
    return np.asarray(np.floor(fractions * np.array(sizes, dtype=float)[:, np.newaxis]))


def _bisect_thresholds(comparison: Node, grid: _Grid, max_line_count: int) -> Floats:
    """Return the offsets on both sides of a change of the result, along the longest axis."""
    nodes = _list_nodes([comparison])

    def evaluate(offsets: Floats) -> Floats:
        return _evaluate_nodes(nodes, grid.make_records(offsets), _FUNCTIONS)[comparison]

    axis = grid.sizes.index(max(grid.sizes))
    lower = _draw_offsets([*grid.sizes[:axis], 1, *grid.sizes[axis + 1 :]], max_line_count)
    upper = lower.copy()
    upper[axis] = grid.sizes[axis] - 1
    first_results = evaluate(lower)
    for _ in range(grid.sizes[axis].bit_length()):
        middle = np.floor((lower + upper) / 2)
        is_unchanged = (evaluate(middle) == first_results).all(axis=1)
        lower, upper = np.where(is_unchanged, middle, lower), np.where(is_unchanged, upper, middle)
    return np.concatenate([lower, upper], axis=1)


def _find_near_rows(comparison: Node, values: Mapping[Node, Floats]) -> list[int]:
    left, right = (
        values[item] if isinstance(item, Node) else item for item in _get_call(comparison).arguments
    )
    magnitudes = np.abs(left) + np.abs(right)
    scales = np.max(magnitudes, axis=0, initial=0, where=np.isfinite(magnitudes))
    is_near = np.abs(left - right) <= _RELATIVE_TIE_DISTANCE * scales
    rows: list[int] = []
    for result in (0, 1):
        (indexes,) = np.nonzero((is_near & (values[comparison] == result)).any(axis=1))
        rows += indexes[:: 1 + len(indexes) // _MAX_TIE_COUNT].tolist()
    return rows


def _check_group(
    comparisons: Sequence[Node],
    columns: Sequence[Column],
    max_element_count: int,
    evaluate: Evaluator,
) -> None:
    nodes = _list_nodes(comparisons)
    grid = _Grid(columns)
    max_count = 1 + max_element_count // sum(node.length for node in nodes)
    offsets = [_draw_offsets(grid.sizes, max_count)]
    if math.prod(grid.sizes) > max_count:
        max_line_count = 1 + max_count // (_LINE_COST * len(comparisons))
        offsets += [_bisect_thresholds(node, grid, max_line_count) for node in comparisons]
    inputs = grid.make_records(np.concatenate(offsets, axis=1))
    values = _evaluate_nodes(nodes, inputs, _FUNCTIONS)
    rows = sorted({row for node in comparisons for row in _find_near_rows(node, values)})
    if not rows:
        return
    inputs = {node: matrix[rows] for node, matrix in inputs.items()}
    try:
        results = evaluate(comparisons, inputs)
        scalar_values = _evaluate_nodes(nodes, inputs, _SCALAR_FUNCTIONS)
    except (InvalidCircuitError, OverflowError, ValueError):
        # The compiler refuses such a comparison or argument, and names its node.
        return
    for node, result in zip(comparisons, results, strict=True):
        (wrong_rows,) = np.nonzero((result != values[node][rows]).any(axis=1))
        if len(wrong_rows) == 0 or (result == scalar_values[node]).all():
            continue
        record = ", ".join(
            f"{source.fields['name']}[{index}] = {inputs[source][wrong_rows[0], index].item()}"
            for source, index in columns[:8]
        )
        raise InvalidCircuitError(
            f"the operands of a comparison with a computed constant are a rounding error apart at "
            f"{record}, so rounding errors would decide that record's result; round it, or move "
            "the threshold half-way between two possible values"
        )


def check_ties(outputs: Sequence[Node], evaluate: Evaluator) -> None:
    """Raise `InvalidCircuitError` if NumPy and `evaluate` differ at a computed constant's tie."""
    has_computed_constant: dict[Node, bool] = {}
    is_supported: dict[Node, bool] = {}
    nodes = _list_nodes(
        [node for node in sort_topologically(outputs) if node.operation in COMPARISONS]
    )
    groups: dict[tuple[Column, ...], list[Node]] = defaultdict(list)
    for node in nodes:
        call = _get_call(node)
        operands = call.list_nodes()
        is_supported[node] = (
            not {"type", "preprocessing"} & node.fields.keys()
            if node.operation == "input"
            else call.name in _FUNCTIONS and all(is_supported[item] for item in operands)
        )
        has_computed_constant[node] = is_supported[node] and any(
            has_computed_constant[item]
            if isinstance(item, Node)
            else any(map(_is_computed, np.unique(item).tolist()))
            for item in call.arguments
        )
        if node.operation in COMPARISONS and has_computed_constant[node]:
            columns = _list_columns(_list_nodes([node]))
            if all(_get_field(column, "resolution") > 0 for column in columns):
                groups[columns].append(node)
    with np.errstate(all="ignore"):
        for columns, comparisons in groups.items():
            _check_group(comparisons, columns, _MAX_ELEMENT_COUNT // len(groups), evaluate)
