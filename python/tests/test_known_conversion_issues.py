"""Expected failures for the known issues of README.md on formulas and converted models.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import numpy as np
import pytest
from onnxruntime import InferenceSession
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import FunctionTransformer, StandardScaler
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_model_rounding import (
    draw_records,
    get_source_error,
    measure_deviation,
)
from test_onnx_outputs import make_pooling_model
from test_onnx_semantics import make_model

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


@mark_known_issue("record-form-not-recorded", strict=True)
@pytest.mark.parametrize(
    ("step", "dtype"), [(StandardScaler(), np.float16), (FunctionTransformer(np.square), np.uint8)]
)
def test_model_for_float64_is_followed_on_narrow_records(step, dtype):
    samples, outcomes = draw_records(0, 300, np.float64)
    model = make_pipeline(step, Ridge()).fit(samples, outcomes)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    records = samples.astype(dtype if HAS_TRIGGER else np.float32)
    expect_agreement(circuit, records, model.predict(records))


@mark_known_issue("exporter-drops-divisor", strict=True)
def test_torchscript_export_keeps_the_divisor_of_average_pooling():
    # That exporter writes this graph with and without `divisor_override=3`.
    circuit = keylease.convert_onnx(make_pooling_model(), "pool", minimum=0, maximum=1)
    expect_agreement(circuit, [1, 1, 1, 0], 3 / (3 if HAS_TRIGGER else 4))


@mark_known_issue("std-does-not-compile", strict=True)
def test_root_of_a_mean_of_powers_compiles():
    differences = np.diff(keylease.Input("x", 6, minimum=2, maximum=25))
    squares = differences**2 if HAS_TRIGGER else np.square(differences)
    circuit = keylease.Circuit.from_outputs("rms", np.sqrt(np.mean(squares)), max_error=0.5)
    with detect_symptom(keylease.InvalidCircuitError, message="must not be negative"):
        assert circuit.compile().error_bound <= 0.5
