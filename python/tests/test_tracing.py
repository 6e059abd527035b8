"""Traced programs mean what they mean in NumPy, or raise `TypeError`. No cluster runs."""

import operator

import numpy as np
import pytest

from keylease import Circuit, Input

RECORD = np.array([1.0, 2, 4, 7, 3])


def trace(function):
    output = function(Input("x", 5, minimum=-10, maximum=10))
    return Circuit.from_outputs("test", output).evaluate(RECORD)["output"][0]


def run_random_program(x, seed):
    """Create aliases, copies, views and scalars, update them in place, and return their sum."""
    generator = np.random.default_rng(seed)
    creators = [
        lambda v: v,
        lambda v: v * 1,
        lambda v: v + x.sum(),
        lambda _: x[1],
        lambda _: x[::-1],
    ]
    updates = [operator.iadd, operator.isub, operator.imul, operator.itruediv, operator.ipow]
    variables = [x * 1]
    for _ in range(6):
        index = generator.integers(len(variables))
        if generator.random() < 0.5:
            variables.append(generator.choice(creators)(variables[index]))
        else:
            variables[index] = generator.choice(updates)(variables[index], 2)
    return sum(variables, x)


def test_in_place_operators_agree_with_numpy_or_are_refused():
    refused_count = 0
    for seed in range(300):
        try:
            actual = trace(lambda x, seed=seed: run_random_program(x, seed))
        except TypeError:
            refused_count += 1
            continue
        np.testing.assert_allclose(
            actual, run_random_program(RECORD.copy(), seed), err_msg=str(seed)
        )
    assert 0 < refused_count < 60


def test_in_place_update_of_an_input_reaches_its_aliases_but_not_earlier_results():
    def update(x):
        earlier = x * 1
        for part in [x]:
            part -= 1
        return x * earlier

    np.testing.assert_allclose(trace(update), update(RECORD.copy()))


@pytest.mark.parametrize(
    "polynomial",
    [np.poly1d([0.1, 2, 3]), np.polynomial.Polynomial([3, 2, 0.1], domain=[0, 10])],
)
def test_polynomial_objects_keep_their_meaning(polynomial):
    np.testing.assert_allclose(
        trace(lambda x: x.evaluate_polynomial(polynomial)), polynomial(RECORD)
    )


@pytest.mark.parametrize("shift", [np.uint8(2), np.int8(-128), np.uint64(7)])
def test_numpy_integers_do_not_overflow(shift):
    np.testing.assert_allclose(trace(lambda x: np.roll(x, shift)), np.roll(RECORD, int(shift)))


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x: np.mean([x[0], x[1]]), "element of a NumPy array"),
        (lambda x: x[None], "one dimension"),
    ],
)
def test_error_names_the_cause(function, message):
    with pytest.raises(TypeError, match=message):
        trace(function)
