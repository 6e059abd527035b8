"""Spline bases, which the client computes."""

import json

import numpy as np
import pytest
from patients import HELD_OUT, NUMERIC_COLUMNS, SEVERITY, TARGETS, TRAINING, remove_values
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import SplineTransformer, StandardScaler

import keylease

SAMPLES, RECORDS = TRAINING[NUMERIC_COLUMNS], HELD_OUT[NUMERIC_COLUMNS]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"extrapolation": "linear", "include_bias": False},
        {"extrapolation": "continue", "degree": 2},
        {"knots": "quantile", "degree": 1},
        {"knots": "quantile", "sparse_output": True},
    ],
    ids=str,
)
def test_a_spline_agrees_within_and_beyond_its_knots(options):
    samples, records = (remove_values(frame, ["glucose"]) for frame in (SAMPLES, RECORDS))
    model = make_pipeline(SimpleImputer(), StandardScaler(), SplineTransformer(**options), Ridge())
    model.fit(samples, SEVERITY)
    circuit = keylease.convert_sklearn(model, "m", samples=samples, margin=1)
    records = records.assign(age=np.linspace(0, 120, len(records)))
    actual = circuit.evaluate(records)["prediction"][:, 0]
    np.testing.assert_allclose(actual, model.predict(records), rtol=0, atol=1e-9)


def test_a_spline_without_extrapolation_refuses_what_its_model_refuses():
    model = make_pipeline(SplineTransformer(extrapolation="error"), Ridge()).fit(SAMPLES, SEVERITY)
    circuit = keylease.convert_sklearn(model, "m", samples=SAMPLES)
    np.testing.assert_allclose(
        circuit.evaluate(SAMPLES)["prediction"][:, 0], model.predict(SAMPLES)
    )
    with pytest.raises(keylease.InputOutOfRangeError, match=r'column "age": 89\.5 is outside'):
        circuit.evaluate(SAMPLES.assign(age=89.5))


def test_a_spline_model_is_linear_under_encryption(client):
    model = make_pipeline(SplineTransformer(extrapolation="linear"), LogisticRegression())
    model.fit(SAMPLES, TARGETS[2])
    circuit = keylease.convert_sklearn(model, "m", minimum=0, maximum=[120, 10, 300, 1])
    assert [node["op"] for node in json.loads(circuit.json_text)["nodes"]] == ["affine", "sigmoid"]
    client.register_circuit(circuit)
    client.generate_keys()
    records = RECORDS.assign(age=np.linspace(0, 120, len(RECORDS)))
    actual = client.run(circuit, records).values[:, 0]
    np.testing.assert_allclose(actual, model.predict_proba(records)[:, 1], rtol=0, atol=0.001)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"knots": [1, 1], "polynomials": [[0]] * 3}, "strictly ascending"),
        ({"knots": [1], "polynomials": [[0]]}, "polynomials"),
        ({"knots": [1], "polynomials": [[0], [0, 1]]}, "one length"),
        ({"knots": [1], "thresholds": [1]}, "exclude each other"),
    ],
)
def test_a_malformed_spline_is_refused(fields, message):
    declaration = {"name": "x", "length": 1, "min": 0, "max": 1, "column_count": 1}
    declaration["preprocessing"] = [{"column": 0} | fields]
    document = {"name": "c", "inputs": [declaration], "nodes": [], "outputs": ["x"]}
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.Circuit(json.dumps(document))
