"""The circuit builder and the conversion of records, against NumPy. No cluster runs."""

import json

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

import keylease
from keylease import Circuit, Input

GENERATOR = np.random.default_rng(1)
RECORDS = GENERATOR.uniform(-1, 1, (5, 6))
VECTOR = GENERATOR.uniform(1, 2, 6)
MATRIX = GENERATOR.uniform(-1, 1, (4, 6))


def declare_input(name="x", length=6, **options):
    return Input(name, length, minimum=-1, maximum=1, **options)


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x,
        lambda x: 1 + x * 2 - x * x,
        lambda x: (3 - x) / VECTOR,
        lambda x: VECTOR - x + VECTOR * -x,
        lambda x: np.float32(2) * x**3,
        lambda x: MATRIX @ x + x @ MATRIX.T,
        lambda x: x @ VECTOR + np.dot(VECTOR, x) + x @ x,
        lambda x: x - np.mean(x),
        lambda x: np.sum(x) * VECTOR,
        lambda x: x[-1] * x[::2] + x[[5, 0, 0]],
        lambda x: np.roll(x, 8) + np.roll(x, -1),
        lambda x: np.tanh(x) + np.exp(x) + expit(x) + np.square(x),
    ],
)
def test_expression_means_what_it_means_in_numpy(function):
    circuit = Circuit.from_outputs("expression", function(declare_input()))
    expected = np.array([np.atleast_1d(function(record)) for record in RECORDS])
    np.testing.assert_allclose(circuit.evaluate(RECORDS)["output"], expected, atol=1e-12)


def test_windows_and_polynomials():
    x = declare_input()
    outputs = {
        "rolling": x.rolling_sum(3),
        "convolved": x.convolve([1, -2], dilation=2),
        "polynomial": x.evaluate_polynomial([1, 0, 2]),
    }
    actual = Circuit.from_outputs("windows", outputs).evaluate(RECORDS)
    np.testing.assert_allclose(actual["rolling"], RECORDS[:, :4] + RECORDS[:, 1:5] + RECORDS[:, 2:])
    np.testing.assert_allclose(actual["convolved"], RECORDS[:, :4] - 2 * RECORDS[:, 2:])
    np.testing.assert_allclose(actual["polynomial"], 1 + 2 * RECORDS**2)


def test_shared_values_are_computed_once_and_names_never_collide():
    shared = declare_input("multiply_1") * 2
    total = shared + shared
    circuit = Circuit.from_outputs("shared", {"multiply_2": total, "copy": total})
    assert [node["op"] for node in json.loads(circuit.json_text)["nodes"]].count("multiply") == 1
    outputs = circuit.evaluate(RECORDS)
    np.testing.assert_allclose(outputs["copy"], 4 * RECORDS)
    np.testing.assert_allclose(outputs["multiply_2"], 4 * RECORDS)


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x: x + np.ones(5), "lengths 6 and 5"),
        (lambda x: x @ MATRIX, "do not fit"),
        (lambda x: x / 0, "zero"),
        (lambda x: x * np.nan, "finite"),
        (lambda x: (-2) ** x, "positive numbers"),
        (lambda x: x["age"], "no names"),
        (lambda x: x.rolling_sum(7), "1 to 6"),
        (lambda x: x + declare_input(), '"x"'),
        (lambda x: x.sum_records(), "max_records"),
    ],
)
def test_invalid_expression_is_refused(function, message):
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        Circuit.from_outputs("invalid", function(declare_input()))


@pytest.mark.parametrize("function", [bool, np.sin, np.sort, lambda x: x == 1, lambda x: ~x])
def test_unsupported_operation_is_a_type_error(function):
    with pytest.raises(TypeError):
        function(declare_input())


def test_saved_circuit_compiles_offline(tmp_path):
    Circuit.from_outputs("product", MATRIX @ declare_input()).save(tmp_path / "product.json")
    plan = Circuit.load(tmp_path / "product.json").compile("small")
    assert 0 < plan.error_bound <= 0.001
    assert plan.key_bytes > 0
    assert "product" in str(plan)


def test_ranges_from_samples_have_a_margin():
    samples = pd.DataFrame({"a": [0, 10, np.nan], "constant": [4, 4, 4]})
    declared = Input.from_samples("x", samples, margin=0.5)
    assert declared.minimum.tolist() == [-5, 2]
    assert declared.maximum.tolist() == [15, 6]
    assert declared.fields["columns"] == ["a", "constant"]


NAMED = Circuit.from_outputs("named", declare_input(length=2, columns=["a", "b"]) * [1, 10])


@pytest.mark.parametrize(
    "records",
    [
        [1, 0],
        np.array([[True, False]]),
        np.array([[0.0, 1.0]], np.float32)[:, ::-1],
        {"x": [[1, 0]]},
        pd.DataFrame({"name": ["Ann"], "b": [0], "a": [1]}),
        pd.DataFrame({"a": pd.array([1], "Int64"), "b": pd.array([0], object)}),
        pd.Series({"b": 0, "a": 1}),
    ],
)
def test_records_are_accepted_in_common_forms(records):
    assert NAMED.evaluate(records)["output"].tolist() == [[1, 0]]


@pytest.mark.parametrize(
    ("records", "message"),
    [
        (np.zeros((4, 3)), r"shape \(4, 3\), expected \(record_count, 2\)"),
        ([[1, 2], [3]], "rectangular"),
        ([["1", "2"]], "expected numbers"),
        ([[1j, 0]], "complex"),
        ({"y": [[1, 0]]}, r"inputs \['x'\]"),
        (pd.DataFrame({"a": [1]}), 'no column "b"'),
        (pd.DataFrame([[1, 1, 0]], columns=["a", "a", "b"]), 'both match "a"'),
        (pd.DataFrame({"a": [1, 1], "b": [0, "high"]}), "row index 1, column 'b'"),
        (pd.DataFrame({"a": [1], "b": pd.to_datetime(["2020-01-01"])}), "not a number"),
    ],
)
def test_malformed_records_are_refused(records, message):
    with pytest.raises(keylease.InvalidInputError, match=message):
        NAMED.evaluate(records)


def test_data_frames_of_several_inputs_must_be_aligned():
    circuit = Circuit.from_outputs("pair", declare_input("x") + declare_input("y"))
    frame = pd.DataFrame(RECORDS)
    with pytest.raises(keylease.InvalidInputError, match="different indexes"):
        circuit.evaluate({"x": frame, "y": frame.iloc[::-1]})
