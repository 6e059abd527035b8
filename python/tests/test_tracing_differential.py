"""Seeded random formulas on arrays and labelled series: the tracer agrees, or it refuses.

A formula is a list of steps. Each step takes earlier results, so it runs unchanged on a NumPy
array, a pandas series and an `Input`. No cluster runs.
"""

import operator
import os
import random
from collections import Counter

import numpy as np
import pandas as pd
import pytest

from keylease import Circuit, Input, InvalidCircuitError, Value

pytestmark = pytest.mark.filterwarnings("ignore")

# Set it for a longer search.
CASE_COUNT = int(os.environ.get("KEYLEASE_TRACING_CASE_COUNT", "1500"))
NAMES = ["sbp", "age", "pulse", "bmi"]
REFUSALS = (TypeError, InvalidCircuitError)
# Has over 12 digits, so the tracer describes the rounding of every node that is compared with it.
COMPUTED_THRESHOLD = 1.959963984540054


def update_copy(update):
    def apply(target, operand):
        return update(target[[0, 1, 2, 3]], operand)

    return apply


UNARY_FUNCTIONS = [
    *(abs, operator.neg, operator.invert, np.logical_not, np.fabs, np.square, np.reciprocal),
    *(np.sum, np.prod, np.mean, np.var, np.std, np.min, np.max, np.cumsum, np.diff),
    lambda a: a > 0.5,
    lambda a: a <= 2.5,
    lambda a: a**2,
    lambda a: 1 - a,
    lambda a: a / 0.7,
    lambda a: a * 0.7,
    lambda a: a[::-1],
    lambda a: a[1],
    lambda a: np.tanh(a * 1.0),
    lambda a: np.diff(a, 2),
    lambda a: np.roll(a, 1),
    lambda a: np.digitize(a, [0.5]),
    lambda a: np.digitize(a, [0.5, 2.5]),
    lambda a: np.interp(a, [0, 2], [1, -1]),
    lambda a: np.concatenate([a[2:], a[:2]]),
    lambda a: np.concatenate([a[1:], [True]]),
]
BINARY_FUNCTIONS = [
    *(operator.add, operator.add, operator.sub, operator.mul, operator.truediv, operator.matmul),
    *(operator.and_, operator.or_, np.add, np.subtract, np.multiply, np.minimum, np.maximum),
    *map(update_copy, (operator.iadd, operator.isub, operator.imul, operator.ior)),
    np.dot,
    lambda a, b: a > b + 0.123,
    lambda a, b: np.stack([a[0], b[1], a[2], b[3]]),
]
TERNARY_FUNCTIONS = [np.where, np.clip, lambda c, a, b: np.select([c, ~c], [a, b], False)]


def draw_array_step(choices, generator):
    constants = [
        True,
        2,
        generator.random(4) < 0.5,
        [True, False, True, True],
        generator.uniform(1, 3, 4),
        generator.random((4, 4)) < 0.5,
    ]
    arity = choices.choice([1, 1, 2, 2, 2, 3])
    function = choices.choice([UNARY_FUNCTIONS, BINARY_FUNCTIONS, TERNARY_FUNCTIONS][arity - 1])
    return function, arity, constants


def apply_by_label(function):
    """Return `function` with the rule of docs/models.md: it matches labels, unlike NumPy's own."""

    def apply(*arguments):
        if any(isinstance(argument, Value) for argument in arguments):
            return function(*arguments)
        series = [argument for argument in arguments if isinstance(argument, pd.Series)]
        if not series:
            return function(*arguments)
        index = max(series, key=get_precedence).index
        arrays = [
            item.loc[index].to_numpy() if isinstance(item, pd.Series) else item
            for item in arguments
        ]
        result = pd.Series(function(*arrays), index)
        result.attrs["precedence"] = max(1, *map(get_precedence, series))
        return result

    return apply


def get_precedence(series):
    """A result has the order of the record (2), else of a computed series (1) or a constant (0)."""
    return series.attrs.get("precedence", 0)


def multiply_matrices(a, b):
    result = a @ b
    if isinstance(result, pd.Series):
        result.attrs = {"precedence": 1}
    return result


def draw_labelled_step(choices, generator):
    def draw_names():
        return choices.sample(NAMES, 4)

    constants = [
        2.5,
        generator.uniform(1, 3, 4),
        *(pd.Series(generator.uniform(1, 3, 4), draw_names()) for _ in range(3)),
    ]
    matrix = pd.DataFrame(generator.uniform(-1, 1, (4, 4)), draw_names(), draw_names())
    names = draw_names()
    arithmetic = [operator.add, operator.sub, operator.mul, operator.truediv, np.maximum]
    function, arity = choices.choice(
        [
            (lambda a: a[names], 1),
            (lambda a: a[names[0]], 1),
            (lambda a: a[names[0]], 1),
            (choices.choice([np.sum, np.max, np.prod, np.var, np.tanh, abs]), 1),
            (lambda a: multiply_matrices(a, matrix), 1),
            (operator.matmul, 2),
            *[(apply_by_label(choices.choice(arithmetic)), 2)] * 4,
            (apply_by_label(lambda c, a, b: np.where(c > 1.987, a, b)), 3),
            (apply_by_label(lambda c, a, b: np.select([c > 1.987, c > 0.987], [a, b], 1)), 3),
            (apply_by_label(np.clip), 3),
        ]
    )
    return function, arity, constants


def check_below_computed_threshold(value, record, expected, message):
    """Compare `value` with `expected` in a circuit that also compares it with a long threshold."""
    circuit = Circuit.from_outputs("test", {"value": value, "flag": value >= COMPUTED_THRESHOLD})
    outputs = circuit.evaluate(record)
    expected = np.ravel(expected)
    np.testing.assert_allclose(outputs["value"][0], expected, 1e-7, 1e-7, err_msg=message)
    np.testing.assert_array_equal(outputs["flag"][0], expected >= COMPUTED_THRESHOLD, message)


def check_formula(seed, draw_step, traced_input, record, outcomes):
    """Extend a formula step by step, and compare each result that both sides compute."""
    choices, generator = random.Random(seed), np.random.default_rng(seed)
    pairs = [(traced_input, record)]
    if isinstance(record, np.ndarray):
        pairs += [(traced_input > 1.5, record > 1.5), (traced_input < 2.5, record < 2.5)]
    for _ in range(8):
        function, arity, constants = draw_step(choices, generator)
        candidates = [(constant, constant) for constant in constants]
        arguments = [choices.choice(pairs[-3:])]
        arguments += [choices.choice(choices.choice([pairs, candidates])) for _ in range(arity - 1)]
        choices.shuffle(arguments)
        try:
            expected = function(*(argument for _, argument in arguments))
        except (TypeError, ValueError, IndexError, KeyError, AttributeError):
            continue
        if np.ndim(expected) > 1 or np.size(expected) == 0 or not np.all(np.abs(expected) < 100):
            continue
        if np.asarray(expected).dtype == np.float16:
            # NumPy rounds a function of Booleans to three digits.
            continue
        try:
            value = function(*(argument for argument, _ in arguments))
            actual = Circuit.from_outputs("test", value).evaluate(record)["output"][0]
        except REFUSALS:
            outcomes["refused"] += 1
            continue
        outcomes["compared"] += 1
        np.testing.assert_allclose(actual, np.ravel(expected), 1e-7, 1e-7, err_msg=f"seed {seed}")
        pairs.append((value, expected))
    value, expected = pairs[-1]
    try:
        check_below_computed_threshold(value, record, expected, f"seed {seed}")
        outcomes["compared_below_threshold"] += 1
    except REFUSALS:
        outcomes["refused_below_threshold"] += 1


def test_formulas_with_booleans_agree_with_numpy_or_are_refused():
    outcomes = Counter()
    for seed in range(CASE_COUNT):
        record = np.random.default_rng([seed, 1]).uniform(0, 4, 4)
        check_formula(seed, draw_array_step, Input("x", 4, minimum=0, maximum=4), record, outcomes)
    assert outcomes["compared"] > 4 * outcomes["refused"] > 0
    assert outcomes["compared_below_threshold"] > 4 * outcomes["refused_below_threshold"]


def test_formulas_with_labels_agree_with_pandas_or_are_refused():
    outcomes = Counter()
    for seed in range(CASE_COUNT // 3):
        record = pd.Series(np.random.default_rng([seed, 1]).uniform(0.5, 4, 4), NAMES)
        record.attrs["precedence"] = 2
        traced_input = Input("x", columns=NAMES, minimum=0, maximum=4)
        check_formula(seed, draw_labelled_step, traced_input, record, outcomes)
    assert outcomes["compared"] > 4 * outcomes["refused"] > 0
    assert outcomes["compared_below_threshold"] > 4 * outcomes["refused_below_threshold"]


@pytest.mark.parametrize("divisor", [0.7, np.array([0.7, 3, 10, 1.5])], ids=["scalar", "vector"])
def test_functions_of_a_quotient_agree_with_numpy_below_a_computed_threshold(divisor):
    x = Input("x", 4, minimum=0.5, maximum=4)
    record = np.random.default_rng(1).uniform(0.5, 4, 4)
    logical_functions = (operator.invert, np.logical_not)
    for index, function in enumerate([*UNARY_FUNCTIONS, np.sqrt, np.log, np.exp]):
        if function not in logical_functions:
            value, expected = function(x / divisor), function(record / divisor)
            check_below_computed_threshold(value, record, expected, f"function {index}")


def evaluate(value, record):
    return Circuit.from_outputs("test", value).evaluate(record)["output"][0]


def test_labelled_weights_that_pass_through_a_value_are_matched_by_label():
    record = pd.Series({"female": 1, "age": 50, "sbp": 120})
    x = Input("x", columns=list(record.index), minimum=0, maximum=[1, 99, 250], resolution=1)
    weights = np.where(x["female"], {"SBP": 2, "Age": 5}, pd.Series({"age": 6, "sbp": 1}))
    for selection in (x[["age", "sbp"]], x[1:]):
        assert evaluate(selection @ weights, record) == 490
    with pytest.raises(InvalidCircuitError, match="no names"):
        np.roll(x[1:], 1) * weights
    with pytest.raises(InvalidCircuitError, match="all constants with labels"):
        np.where(x["female"], {"sbp": 2, "age": 5}, [6, 1])


def test_where_takes_an_array_in_the_order_of_the_columns():
    x = Input("x", columns=["a", "b", "c"], minimum=0, maximum=9, resolution=1)
    points = np.where(x > 4, pd.Series({"c": 40, "a": 20, "b": 30}), [0, 1, 5])
    assert evaluate(points, [9, 0, 9]).tolist() == [20, 1, 40]


def test_diff_of_a_comparison_counts_crossings():
    pulse = Input("pulse", 5, minimum=0, maximum=200, resolution=1)
    assert evaluate(np.sum(np.diff(pulse > 100)), [90, 110, 90, 110, 90]) == 4


@pytest.mark.parametrize(
    "function",
    [
        lambda x: (x > 0) + (x > 1),
        lambda x: (x > 0) - (x > 1),
        lambda x: -(x > 0),
        lambda x: (x > 0) @ (x > 1),
        lambda x: operator.iadd(x > 0, 1),
        np.diff,
    ],
)
def test_boolean_arithmetic_that_numpy_does_not_count_is_refused(function):
    with pytest.raises(TypeError, match=r"1 \* a"):
        function(Input("x", 3, minimum=0, maximum=1, resolution=1))


def test_flags_and_scaled_comparisons_are_counted():
    x = Input("x", 2, minimum=0, maximum=1, resolution=1)
    assert evaluate(x[0] + x[1] + sum([x[0] > 0, x[1] > 0]), [1, 1]) == 4
