"""The Chebyshev encoding of single columns, from the tracer to a running cluster."""

import json

import numpy as np
import pytest

import keylease

X = keylease.Input(
    "x", columns=["pulse", "age"], minimum=[20, 18], maximum=[220, 100], resolution=1
)


def get_encoding(value, **options):
    circuit = keylease.Circuit.from_outputs("encoded", value, **options)
    return json.loads(circuit.json_text).get("input_encoding")


def test_only_a_function_of_one_column_declares_it():
    assert get_encoding(np.log(2 * X["pulse"] + 1)) == "chebyshev"
    assert get_encoding((X["pulse"] > 90) * X["age"]) == "chebyshev"
    assert get_encoding(np.log(X["pulse"] + X["age"])) is None
    assert get_encoding(X["pulse"] * X["pulse"]) is None
    assert get_encoding(np.log(X["pulse"]), input_encoding="plain") is None
    with pytest.raises(keylease.InvalidCircuitError, match="input_encoding is 'digits'"):
        get_encoding(X["pulse"], input_encoding="digits")
