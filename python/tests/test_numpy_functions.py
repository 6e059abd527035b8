"""Every function that docs/models.md lists for formulas compiles, and runs under encryption."""

import re
from pathlib import Path

import numpy as np
import pytest
import scipy.special

import keylease

MANUAL = Path(__file__).parents[2] / "docs/models.md"
MAX_ERROR = 0.05
RECORDS = np.array([[1, 2, 3], [4, 4, 4], [4, 1, 2]], float)


def call_function(name, array_function):
    """Return the formula that applies a function of `keylease`, or its counterpart to an array."""
    traced_function = getattr(keylease, name)
    return lambda x: (traced_function if isinstance(x, keylease.Value) else array_function)(x - 0.5)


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
}


def test_formulas_cover_the_manual():
    paragraph = re.search(r"NumPy's exponentials.*?output\.", MANUAL.read_text(), re.DOTALL)[0]
    assert set(FORMULAS) >= set(re.findall(r"`(\w+)`", paragraph)) >= {"std", "round"}


@pytest.mark.parametrize("name", FORMULAS)
def test_function_runs_within_its_bound(client, name):
    x = keylease.Input("x", 3, minimum=1, maximum=4, resolution=1)
    circuit = keylease.Circuit.from_outputs(name, FORMULAS[name](x), max_error=MAX_ERROR)
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, RECORDS)
    expected = [np.ravel(FORMULAS[name](record)) for record in RECORDS]
    np.testing.assert_allclose(result.values, expected, rtol=0, atol=result.error_bound)
