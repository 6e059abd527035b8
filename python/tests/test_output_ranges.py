"""Results stay within the range of the exact function, whoever applies the final link."""

import json

import numpy as np
import pytest
from onnx import TensorProto, helper, numpy_helper
from patients import HELD_OUT, NUMERIC_COLUMNS, TARGETS, TRAINING
from scipy.special import expit, softmax
from sklearn.calibration import CalibratedClassifierCV
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.linear_model import LogisticRegression, PoissonRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from sklearn.tree import DecisionTreeClassifier

import keylease

X = keylease.Input("x", 1, minimum=-12, maximum=12)
VALUES = np.linspace(-12, 12, 200)
SAMPLES, RECORDS = TRAINING[NUMERIC_COLUMNS], TRAINING[NUMERIC_COLUMNS].head(100)


def run_circuit(client, circuit, records):
    client.register_circuit(circuit)
    client.generate_keys("model-512")
    return client.run(circuit, records).values


def has_client_link(circuit):
    return "the client applies its final link" in str(circuit.compile())


@pytest.mark.parametrize("link", [{}, {"link": "client"}], ids=["default", "client"])
def test_results_stay_within_the_functions_range(client, link):
    outputs = {"risk": keylease.sigmoid(X), "excess": keylease.relu(X / 12), "x": X}
    circuit = keylease.Circuit.from_outputs("c", outputs, max_error=0.05, **link)
    records = np.append(VALUES, [-12, 12] * 20)
    actual = run_circuit(client, circuit, records)
    expected = np.column_stack([expit(records), np.maximum(records / 12, 0), records])
    np.testing.assert_allclose(actual, expected, rtol=0, atol=0.05)
    assert (actual >= [0, 0, -12]).all()
    assert (actual <= [1, 1, 12]).all()


def test_a_trees_probabilities_are_from_0_to_1(client):
    model = DecisionTreeClassifier(max_depth=3, random_state=0).fit(SAMPLES, SAMPLES["age"] > 50)
    circuit = keylease.convert_sklearn(model, "tree", samples=SAMPLES, max_error=0.01)
    actual = run_circuit(client, circuit, RECORDS)[:, 0]
    np.testing.assert_allclose(actual, model.predict_proba(RECORDS)[:, 1], rtol=0, atol=0.01)
    assert (actual.min(), actual.max()) == (0, 1)


@pytest.mark.parametrize(
    ("estimator", "class_count"),
    [(LogisticRegression(), 2), (LogisticRegression(), 3), (PoissonRegressor(), 0)],
    ids=["sigmoid", "softmax", "exp"],
)
def test_converters_leave_the_link_to_the_client(client, estimator, class_count):
    model = make_pipeline(StandardScaler(), estimator).fit(SAMPLES, TARGETS[class_count])
    samples = HELD_OUT[NUMERIC_COLUMNS]
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert has_client_link(circuit)
    assert not has_client_link(keylease.convert_sklearn(model, "m", samples=samples, link="server"))
    records = samples.head(100)
    expected = model.predict_proba(records) if class_count else model.predict(records)[:, None]
    expected = expected[:, 1:] if class_count == 2 else expected
    np.testing.assert_allclose(run_circuit(client, circuit, records), expected, rtol=0, atol=0.001)


def test_a_softmax_of_two_classes_is_a_link(client):
    weights = np.array([[1, -2]], np.float32)
    graph = helper.make_graph(
        [helper.make_node("MatMul", ["x", "w"], ["z"]), helper.make_node("Softmax", ["z"], ["y"])],
        "model",
        [helper.make_tensor_value_info("x", TensorProto.FLOAT, ["n", 1])],
        [helper.make_tensor_value_info("y", TensorProto.FLOAT, ["n", 2])],
        [numpy_helper.from_array(weights, "w")],
    )
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 19)], ir_version=9)
    circuit = keylease.convert_onnx(model, "model", minimum=-12, maximum=12)
    assert has_client_link(circuit)
    expected = softmax(VALUES[:, np.newaxis] * weights, axis=1)
    np.testing.assert_allclose(run_circuit(client, circuit, VALUES), expected, rtol=0, atol=0.001)


def test_a_survival_curve_is_a_link(client):
    circuit = keylease.Circuit.from_outputs("c", 1 - 0.9 ** keylease.exp(X), link="client")
    assert circuit.compile().key_bytes == 0
    actual = run_circuit(client, circuit, VALUES)[:, 0]
    np.testing.assert_allclose(actual, 1 - 0.9 ** np.exp(VALUES), rtol=0, atol=0.001)


def test_outputs_that_leave_the_tenant_are_complete_on_the_server():
    risk = keylease.sigmoid(X / 4)
    assert not has_client_link(
        keylease.Circuit.from_outputs("c", risk.switch_key("registry"), link="client")
    )
    document = json.loads(keylease.Circuit.from_outputs("c", risk, link="client").json_text)
    document |= {"publish": True, "max_published_outputs": 100, "max_error": 0.01}
    assert not has_client_link(keylease.Circuit(json.dumps(document)))
    with pytest.raises(keylease.InvalidCircuitError, match='must be "client" or "server"'):
        keylease.Circuit.from_outputs("c", risk, link="worker")


@pytest.mark.parametrize(
    "options",
    [{"method": "isotonic", "ensemble": False}, {"method": "isotonic", "cv": 3}, {"cv": 3}],
    ids=str,
)
def test_the_client_applies_a_calibration(client, options):
    estimator = make_pipeline(StandardScaler(), LogisticRegression())
    model = CalibratedClassifierCV(estimator, **options).fit(SAMPLES, TARGETS[2])
    circuit = keylease.convert_sklearn(model, "model", samples=SAMPLES, max_error=0.01)
    assert has_client_link(circuit)
    client.register_circuit(circuit)
    client.generate_keys()
    # Each step of an isotonic function is between the scores of two of these records.
    result = client.run(circuit, SAMPLES)
    assert result.columns == list(result.error_bounds) == ["probability"]
    expected = model.predict_proba(SAMPLES)[:, 1:]
    np.testing.assert_allclose(result.values, expected, rtol=0, atol=0.01)
    scored = client.create_scorer(circuit).score(SAMPLES.iloc[7])
    np.testing.assert_allclose(scored.values, expected[7:8], rtol=0, atol=0.01)


@pytest.mark.parametrize("link", ["client", "server"])
def test_an_interpolation_runs_on_either_side(client, link):
    points = [-4, 0, 8], [1, 0, 0.5]
    outputs = {"y": np.interp(X, *points), "x": X}
    circuit = keylease.Circuit.from_outputs("c", outputs, max_error=0.02, link=link)
    expected = np.column_stack([np.interp(VALUES, *points), VALUES])
    np.testing.assert_allclose(run_circuit(client, circuit, VALUES), expected, rtol=0, atol=0.02)
    with pytest.raises(keylease.InvalidCircuitError, match='entry 1 of "knots" must be above'):
        keylease.Circuit.from_outputs("c", np.interp(X, [1, 1], [0, 1]))


@pytest.mark.parametrize("link", ["client", "server"])
def test_the_client_divides_by_a_subgroups_count(client, link):
    x = keylease.Input("x", 3, minimum=0, maximum=[1, 20, 20], resolution=[1, 0, 0])
    means = (x[0] * x[1:]).sum_records() / np.maximum(x[0].sum_records(), 3)
    circuit = keylease.Circuit.from_outputs("c", means, max_records=10_000, link=link)
    client.register_circuit(circuit)
    client.generate_keys()
    for count in (0, 2, 50):
        records = np.random.default_rng(count).uniform(0, 20, (60, 3))
        records[:, 0] = np.arange(60) < count
        expected = records[:count, 1:].sum(axis=0, keepdims=True) / max(count, 3)
        np.testing.assert_allclose(
            client.run(circuit, records).values, expected, rtol=0, atol=0.001
        )


def test_a_rounded_sum_of_many_counts_compiles():
    inputs = [
        keylease.Input(f"site_{index}", 200, minimum=0, maximum=100_000, resolution=1)
        for index in range(10)
    ]
    circuit = keylease.Circuit.from_outputs("total", np.round(sum(inputs[1:], inputs[0])))
    assert circuit.compile().error_bound == 0.001


def test_the_client_calibrates_a_boosting_model(client):
    booster = HistGradientBoostingClassifier(max_iter=3, max_depth=2)
    model = CalibratedClassifierCV(booster, method="isotonic", cv=2).fit(SAMPLES, TARGETS[2])
    circuit = keylease.convert_sklearn(model, "model", samples=SAMPLES, max_error=0.01)
    client.register_circuit(circuit)
    client.generate_keys()
    actual = client.run(circuit, RECORDS.head(8)).values
    np.testing.assert_allclose(actual, model.predict_proba(RECORDS.head(8))[:, 1:], atol=0.01)
