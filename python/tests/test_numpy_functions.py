"""Every function that docs/models.md lists for formulas compiles, and runs under encryption."""

import re
from pathlib import Path

import numpy as np
import pytest
import scipy.special

import keylease

MANUAL = Path(__file__).parents[2] / "docs/models.md"
RECORDS = np.array([[1, 2, 3], [4, 4, 4], [4, 1, 2]], float)


def call_function(name, array_function):
    """Return the formula that applies a function of `keylease`, or its counterpart to an array."""
    traced_function = getattr(keylease, name)
    return lambda x: (traced_function if isinstance(x, keylease.Value) else array_function)(x - 0.5)


def call_method(name, array_function, *arguments):
    """Return the formula that calls a method of a value, or its counterpart on an array."""
    return lambda x: (
        getattr(x, name)(*arguments) if isinstance(x, keylease.Value) else array_function(x)
    )


ELEMENTWISE_FUNCTIONS = [
    abs,
    np.exp,
    np.exp2,
    np.expm1,
    np.log,
    np.log10,
    np.log1p,
    np.log2,
    np.sqrt,
    np.tanh,
]
VECTOR_FUNCTIONS = [np.cumsum, np.diff, np.max, np.mean, np.min, np.prod, np.std, np.sum, np.var]
FORMULAS = {
    **{function.__name__: function for function in ELEMENTWISE_FUNCTIONS + VECTOR_FUNCTIONS},
    "clip": lambda x: np.clip(x, 1.5, 3),
    "concatenate": lambda x: np.concatenate([x[1:], [7], x]),
    "digitize": lambda x: np.digitize(x, [2, 4]),
    "interp": lambda x: np.interp(x, [1, 2, 4], [0, 1, 0.5]),
    "maximum": lambda x: np.maximum(x, x[::-1]),
    "minimum": lambda x: np.minimum(x, 2),
    "roll": lambda x: np.roll(x, 1),
    "round": lambda x: np.round(x / 3),
    "select": lambda x: np.select([x < 2, x < 4], [1, x], -1),
    "stack": lambda x: np.stack([x[2], x.sum()]),
    "where": lambda x: np.where((x > 1) & ~(x >= 4) | (x <= 1), x, 0),
    "arithmetic": lambda x: (x**2 - 1) / x[0] + np.ones((3, 3)) @ x,
    "crossings": lambda x: np.diff(x > 2),
    "erf": call_function("erf", scipy.special.erf),
    "relu": call_function("relu", lambda x: np.maximum(x, 0)),
    "sigmoid": call_function("sigmoid", scipy.special.expit),
    "softmax": call_function("softmax", scipy.special.softmax),
    "rotate": call_method("rotate", lambda x: np.roll(x, -1), 1),
    "rolling_sum": call_method("rolling_sum", lambda x: x[:-1] + x[1:], 2),
    "convolve": call_method("convolve", lambda x: np.correlate(x, [1, -2]), [1, -2]),
    "evaluate_polynomial": call_method("evaluate_polynomial", lambda x: 1 + 2 * x**2, [1, 0, 2]),
    "conjugate": np.conjugate,
    "root_mean_square": lambda x: np.sqrt(np.mean((np.diff(x) / 30) ** 2)),
}
STATISTICS = {
    "sum_records": lambda records: records.sum(axis=0),
    "mean_records": lambda records: records.mean(axis=0),
    "var_records": lambda records: records.var(axis=0),
    "count_records": len,
}


def test_formulas_cover_the_manual():
    section = re.search(r"\| Expression .*?output\.", MANUAL.read_text(), re.DOTALL)[0]
    names = set(re.findall(r"`(?:a\.|keylease\.)?(\w{3,})(?:\(\w*\))?`", section))
    # test_key_files.py runs `switch_key`, which needs a target.
    others = {"TypeError", "from_outputs", "max_records", "switch_key"}
    assert {*FORMULAS, *STATISTICS} >= names - others >= {"rotate", "var_records", "erf", "round"}


def assert_runs(client, circuit, expected):
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, RECORDS)
    np.testing.assert_allclose(result.values, expected, rtol=0, atol=result.error_bound)


@pytest.mark.parametrize("name", FORMULAS)
def test_function_runs_within_its_bound(client, name):
    x = keylease.Input("x", 3, minimum=1, maximum=4, resolution=1)
    expected = [np.ravel(FORMULAS[name](record)) for record in RECORDS]
    assert_runs(client, keylease.Circuit.from_outputs(name, FORMULAS[name](x)), expected)


def test_statistics_run_within_their_bound(client):
    x = keylease.Input("x", 3, minimum=1, maximum=4)
    outputs = {name: getattr(x, name)() for name in STATISTICS}
    expected = np.hstack([function(RECORDS) for function in STATISTICS.values()])
    assert_runs(client, keylease.Circuit.from_outputs("cohort", outputs, max_records=8), [expected])


@pytest.mark.parametrize(
    ("formula", "max_error"),
    [
        (lambda d: np.sqrt(np.mean(d**2)), 0.5),
        (lambda d: np.sum(d**4) ** 0.25, 2),
        (lambda d: np.sqrt(d[0] ** 2 + d[1] ** 2), 2),
    ],
    ids=["root_mean_square", "fourth_powers", "hypotenuse"],
)
def test_root_of_even_powers_compiles(formula, max_error):
    differences = np.diff(keylease.Input("x", 6, minimum=2, maximum=25))
    circuit = keylease.Circuit.from_outputs("norm", formula(differences), max_error=max_error)
    assert circuit.compile().error_bound <= max_error
