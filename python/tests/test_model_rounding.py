"""`source_error` covers a model's float32 rounding on every record in range, not only samples."""

import itertools
import json

import numpy as np
import pytest
import skl2onnx
from onnxruntime import InferenceSession
from sklearn.calibration import CalibratedClassifierCV
from sklearn.decomposition import PCA
from sklearn.ensemble import GradientBoostingRegressor
from sklearn.frozen import FrozenEstimator
from sklearn.linear_model import LogisticRegression, PoissonRegressor, Ridge
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import PolynomialFeatures, SplineTransformer, StandardScaler
from xgboost import XGBClassifier, XGBRegressor

import keylease
from keylease._conversion import comparison
from keylease._conversion.tree_maximum import bound_tree_sum

pytestmark = pytest.mark.filterwarnings("ignore")

TREE_OPTIONS = {"n_estimators": 30, "max_depth": 3, "n_jobs": 1}
MINIMUM, MAXIMUM = np.array([18, 100, 0.5]), np.array([95, 200, 4])


def draw_records(seed, count, dtype):
    """Return records, and their outcomes of 0 or 1."""
    generator = np.random.default_rng(seed)
    records = generator.uniform(MINIMUM, MAXIMUM, (count, 3)).astype(dtype)
    logits = records @ [0.1, 0.03, 1] - 12
    return records, (generator.logistic(size=count) < logits).astype(int)


def predict(model, records):
    if hasattr(model, "predict_proba"):
        return model.predict_proba(records)[:, 1]
    return model.predict(records)


def get_source_error(circuit):
    return json.loads(circuit.json_text)["source_error"]


def measure_deviation(circuit, records, expected):
    (actual,) = circuit.evaluate(records).values()
    return np.abs(actual[:, 0] - np.ravel(expected)).max()


def make_scaled_pipeline(*steps):
    return make_pipeline(StandardScaler(), *steps)


@pytest.fixture
def without_measured_error(monkeypatch):
    """Leave only the bound in `source_error`."""
    monkeypatch.setattr(comparison, "_DEVIATION_FACTOR", 0)
    monkeypatch.setattr(comparison, "_MIN_SOURCE_ERROR_FRACTION", 0)


@pytest.mark.usefixtures("without_measured_error")
@pytest.mark.parametrize("sample_dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    "model",
    [
        XGBClassifier(**TREE_OPTIONS),
        XGBRegressor(**TREE_OPTIONS),
        XGBRegressor(objective="count:poisson", **TREE_OPTIONS),
        make_scaled_pipeline(LogisticRegression()),
        make_scaled_pipeline(PoissonRegressor()),
        make_scaled_pipeline(PCA(2), Ridge()),
        make_scaled_pipeline(PolynomialFeatures(), Ridge()),
        make_scaled_pipeline(SplineTransformer(), Ridge()),
        make_scaled_pipeline(MLPClassifier((8, 4), max_iter=50, random_state=0)),
        CalibratedClassifierCV(XGBClassifier(**TREE_OPTIONS), cv=2),
    ],
    ids=lambda model: type(model[-1] if hasattr(model, "steps") else model).__name__,
)
def test_bound_covers_new_float32_records(model, sample_dtype):
    for seed in range(2):
        samples, outcomes = draw_records(seed, 300, sample_dtype)
        circuit = keylease.convert_sklearn(model.fit(samples, outcomes), "model", samples=samples)
        records, _ = draw_records(seed + 10, 5_000, np.float32)
        deviation = measure_deviation(circuit, records, predict(model, records))
        assert 0 < deviation <= get_source_error(circuit) < 1e-4


@pytest.mark.usefixtures("without_measured_error")
@pytest.mark.parametrize(
    "model", [make_scaled_pipeline(Ridge()), GradientBoostingRegressor(random_state=0)]
)
def test_bound_covers_onnx_runtime(model):
    samples, outcomes = draw_records(0, 300, np.float32)
    exported = skl2onnx.to_onnx(model.fit(samples, outcomes), samples[:1])
    circuit = keylease.convert_onnx(exported, "model", samples=samples)
    records, _ = draw_records(1, 5_000, np.float32)
    (expected,) = InferenceSession(exported.SerializeToString()).run(None, {"X": records})
    assert 0 < measure_deviation(circuit, records, expected) <= get_source_error(circuit) < 1e-4


@pytest.mark.usefixtures("without_measured_error")
@pytest.mark.parametrize(
    ("estimator", "sample_dtype"),
    [
        (XGBClassifier(**TREE_OPTIONS), np.float64),
        (make_scaled_pipeline(LogisticRegression()), np.float32),
        (make_scaled_pipeline(LogisticRegression()), np.float64),
    ],
)
def test_isotonic_calibration_covers_its_steepest_segment(estimator, sample_dtype):
    for seed in range(3):
        samples, outcomes = draw_records(seed, 300, sample_dtype)
        records, labels = draw_records(seed + 10, 20_000, np.float32)
        model = CalibratedClassifierCV(
            FrozenEstimator(estimator.fit(samples, outcomes)), method="isotonic"
        ).fit(records.astype(sample_dtype), labels)
        circuit = keylease.convert_sklearn(model, "model", samples=samples, max_error=0.9)
        deviation = measure_deviation(circuit, records, predict(model, records))
        assert deviation <= get_source_error(circuit)
        if sample_dtype is np.float64 and not isinstance(estimator, XGBClassifier):
            # The model is exact on float64, so a smaller max_error excludes only float32.
            circuit = keylease.convert_sklearn(model, "model", samples=samples, max_error=deviation)
            with pytest.raises(keylease.InvalidInputError, match="float32"):
                circuit.evaluate(records)


def test_refusal_names_a_max_error_that_converts():
    samples, outcomes = draw_records(0, 300, np.float64)
    model = XGBRegressor(n_jobs=1).fit(samples, 150 + 20 * outcomes)
    with pytest.raises(keylease.InvalidCircuitError, match="float32 rounding") as refusal:
        keylease.convert_sklearn(model, "model", samples=samples, max_error=0.001)
    max_error = float(str(refusal.value).partition("above ")[2].partition(",")[0])
    keylease.convert_sklearn(model, "model", samples=samples, max_error=1.01 * max_error)


def test_bound_on_a_sum_of_trees_is_the_maximum_of_a_small_ensemble():
    grid = np.array(list(itertools.product(range(6), repeat=3)), float)
    for generator in map(np.random.default_rng, range(5)):
        model = XGBRegressor(**TREE_OPTIONS).fit(grid, generator.normal(size=len(grid)))
        circuit = keylease.convert_sklearn(model, "model", samples=grid)
        (node,) = json.loads(circuit.json_text)["nodes"]
        bound = bound_tree_sum(node["trees"], 0) + node["bias"][0]
        assert bound == pytest.approx(model.predict(grid).max(), abs=1e-5)
