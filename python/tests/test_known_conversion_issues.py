"""Expected failures for the known issues of README.md on formulas and converted models.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import numpy as np
import pandas as pd
import pytest
import statsmodels.formula.api as smf
from onnxruntime import InferenceSession
from sklearn.datasets import load_breast_cancer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import PolynomialFeatures, StandardScaler
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_model_rounding import (
    fit_isotonic_booster,
    fit_poisson_network,
    get_source_error,
    measure_deviation,
    predict,
)
from test_onnx_outputs import make_pooling_model
from test_onnx_semantics import make_model
from xgboost import XGBRegressor

import keylease


def expect_agreement(circuit, records, expected):
    deviation = measure_deviation(circuit, records, expected)
    with detect_symptom(AssertionError):
        assert deviation <= get_source_error(circuit)


@mark_known_issue("float32-rounding-sampled", strict=True)
def test_rounding_of_a_network_is_bounded_where_no_sample_reaches():
    # Both units are zero on the compared records, and cancel above 0.999.
    weights = np.float32([[3000, 1000]])
    layers = [
        ("Gemm", [weights, -0.999 * weights[0]], {}),
        ("Relu", [], {}),
        ("MatMul", [np.float32([[1], [-3]])], {}),
    ]
    records = np.linspace(0.999, 1, 200, dtype=np.float32)[:, np.newaxis]
    model = make_model(layers, records)
    max_error = 0.001 if HAS_TRIGGER else 0.1
    circuit = keylease.convert_onnx(model, "network", minimum=0, maximum=1, max_error=max_error)
    session = InferenceSession(model.SerializeToString())
    expect_agreement(circuit, records, session.run(None, {session.get_inputs()[0].name: records}))


def fit_polynomial_classifier():
    samples, outcomes = load_breast_cancer(return_X_y=True)
    samples = samples.astype(np.float32)
    model = make_pipeline(StandardScaler(), PolynomialFeatures(), LogisticRegression())
    return model.fit(samples, outcomes), samples


def fit_poisson_booster():
    generator = np.random.default_rng(0)
    samples = generator.normal(size=(2000, 30))
    counts = generator.poisson(np.exp(samples[:, :15].sum(axis=1) / 5))
    return XGBRegressor(objective="count:poisson", n_jobs=1).fit(samples, counts), samples


@mark_known_issue("rounding-bound-refuses-default-models", strict=True)
@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
@pytest.mark.parametrize(
    "fit_model",
    [fit_isotonic_booster, fit_poisson_network, fit_poisson_booster, fit_polynomial_classifier],
)
def test_float32_model_converts_with_the_default_max_error(fit_model):
    model, samples = fit_model()
    options = {} if HAS_TRIGGER else {"max_error": 1000}
    with detect_symptom(keylease.InvalidCircuitError, message="float32 rounding"):
        circuit = keylease.convert_sklearn(model, "model", samples=samples, **options)
    assert measure_deviation(circuit, samples, predict(model, samples)) <= get_source_error(circuit)


@mark_known_issue("exporter-drops-divisor", strict=True)
def test_torchscript_export_keeps_the_divisor_of_average_pooling():
    # That exporter writes this graph with and without `divisor_override=3`.
    circuit = keylease.convert_onnx(make_pooling_model(), "pool", minimum=0, maximum=1)
    expect_agreement(circuit, [1, 1, 1, 0], 3 / (3 if HAS_TRIGGER else 4))


@mark_known_issue("record-form-not-recorded", strict=True)
def test_records_that_overflow_the_dtype_of_the_samples_agree_or_are_refused():
    generator = np.random.default_rng(0)
    other_column = generator.integers([[60], [20]], [[181], [100]], (2, 200))[1]
    samples = pd.DataFrame(
        {"a": generator.integers(12, 160, 200), "b": other_column}, dtype="int16"
    )
    model = smf.ols("y ~ I(a ** 2) + b", samples.assign(y=(samples["a"] / 100) ** 2)).fit()
    circuit = keylease.convert_sklearn(model, "model", samples=samples, max_error=0.05)
    records = pd.DataFrame(
        {"a": [120, 190], "b": [30, 90]}, dtype="int16" if HAS_TRIGGER else "int64"
    )
    try:
        actual = circuit.evaluate(records)["prediction"][:, 0]
    except keylease.InvalidInputError:
        assert HAS_TRIGGER
        return
    with detect_symptom(AssertionError):
        np.testing.assert_allclose(actual, model.predict(records), 0, 0.05)
