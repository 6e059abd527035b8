"""`source_error` covers a model's float32 rounding on every record in range, not only samples."""

import itertools
import json

import numpy as np
import pytest
import skl2onnx
from onnxruntime import InferenceSession
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import TransformedTargetRegressor
from sklearn.decomposition import PCA
from sklearn.ensemble import GradientBoostingRegressor, VotingRegressor
from sklearn.frozen import FrozenEstimator
from sklearn.linear_model import LogisticRegression, PoissonRegressor, Ridge, SGDClassifier
from sklearn.multiclass import OneVsRestClassifier
from sklearn.neural_network import MLPClassifier, MLPRegressor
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


def get_max_error(circuit):
    return json.loads(circuit.json_text)["max_error"]


def fit_isotonic_booster():
    """Return a model whose rounding can change a probability by more than 0.01, and its samples."""
    samples, outcomes = draw_records(0, 300, np.float64)
    booster = FrozenEstimator(XGBClassifier(n_jobs=1).fit(samples, outcomes))
    model = CalibratedClassifierCV(booster, method="isotonic")
    return model.fit(*draw_records(10, 20_000, np.float64)), samples


def fit_poisson_network():
    """Return a model whose rounding bound far exceeds 1% of its predictions, and its samples."""
    samples, outcomes = draw_records(0, 300, np.float32)
    network = MLPRegressor(loss="poisson", hidden_layer_sizes=(64,), max_iter=30, random_state=0)
    return make_scaled_pipeline(network).fit(samples, 5 * outcomes), samples


def get_suggested_max_error(refusal):
    return float(str(refusal.value).partition("pass max_error=")[2].partition(",")[0])


def test_explicit_max_error_is_not_exceeded():
    samples, outcomes = draw_records(0, 300, np.float64)
    model = XGBRegressor(n_jobs=1).fit(samples, 300 + 20 * outcomes)
    with pytest.raises(keylease.InvalidCircuitError, match=r"max_error=[.\d]+$") as refusal:
        keylease.convert_sklearn(model, "model", samples=samples, max_error=0.001)
    max_error = get_suggested_max_error(refusal)
    circuit = keylease.convert_sklearn(model, "model", samples=samples, max_error=max_error)
    assert get_max_error(circuit) == max_error


@pytest.mark.parametrize("max_error", [None, 0.001])
def test_rounding_may_take_most_of_max_error(max_error):
    samples, outcomes = draw_records(0, 300, np.float64)
    model = XGBRegressor(n_jobs=1).fit(samples, 150 + 20 * outcomes)
    options = {} if max_error is None else {"max_error": max_error}
    circuit = keylease.convert_sklearn(model, "model", samples=samples, **options)
    assert 0.0005 < get_source_error(circuit) < circuit.compile().error_bound <= 0.001


@pytest.mark.parametrize(
    ("model", "is_exported"),
    [
        (XGBRegressor(n_jobs=1), False),
        (make_scaled_pipeline(Ridge()), False),
        (make_scaled_pipeline(Ridge()), True),
        (GradientBoostingRegressor(random_state=0), True),
    ],
)
def test_default_max_error_fits_the_rounding(model, is_exported):
    samples, outcomes = draw_records(0, 300, np.float32)
    model.fit(samples, 3000 + 500 * outcomes)
    records, _ = draw_records(1, 5_000, np.float32)
    if is_exported:
        exported = skl2onnx.to_onnx(model, samples[:1])
        circuit = keylease.convert_onnx(exported, "model", minimum=MINIMUM, maximum=MAXIMUM)
        (expected,) = InferenceSession(exported.SerializeToString()).run(None, {"X": records})
    else:
        circuit = keylease.convert_sklearn(model, "model", samples=samples)
        expected = model.predict(records)
    assert measure_deviation(circuit, records, expected) <= get_source_error(circuit)
    assert 0.001 < circuit.compile().error_bound <= get_max_error(circuit) <= 0.1


@pytest.mark.parametrize(
    ("fit_model", "advice"),
    [
        (fit_isotonic_booster, 'calibrate with method="sigmoid"'),
        (fit_poisson_network, "pass logits=True"),
    ],
)
def test_default_max_error_never_makes_the_result_useless(fit_model, advice):
    model, samples = fit_model()
    with pytest.raises(keylease.InvalidCircuitError, match=rf"=[.\d]+, or {advice}") as refusal:
        keylease.convert_sklearn(model, "model", samples=samples)
    max_error = get_suggested_max_error(refusal)
    keylease.convert_sklearn(model, "model", samples=samples, max_error=max_error)
    if "logits" in advice:
        keylease.convert_sklearn(model, "model", samples=samples, logits=True)


@pytest.mark.usefixtures("without_measured_error")
@pytest.mark.parametrize(
    "model",
    [
        make_scaled_pipeline(SGDClassifier(loss="log_loss", random_state=0)),
        make_scaled_pipeline(OneVsRestClassifier(LogisticRegression())),
        OneVsRestClassifier(XGBClassifier(**TREE_OPTIONS)),
        CalibratedClassifierCV(make_scaled_pipeline(LogisticRegression()), cv=2),
    ],
)
def test_bound_covers_normalized_sigmoids(model):
    samples, _ = draw_records(0, 300, np.float32)
    model.fit(samples, np.digitize(samples @ [0.1, 0.03, 1], [11, 13]))
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    records, _ = draw_records(1, 5_000, np.float32)
    (actual,) = circuit.evaluate(records).values()
    assert np.abs(actual - model.predict_proba(records)).max() <= get_source_error(circuit) < 2e-4


def test_bound_covers_a_transformed_target():
    generator = np.random.default_rng(0)
    samples = generator.integers(0, 10, (2000, 12)).astype(float)
    model = TransformedTargetRegressor(
        XGBRegressor(max_depth=2, n_estimators=200, n_jobs=1), func=np.log1p, inverse_func=np.expm1
    ).fit(samples, np.exp(0.8 * (samples == 4).sum(axis=1)))
    with pytest.raises(keylease.InvalidCircuitError, match=r"max_error=[.\d]+$") as refusal:
        keylease.convert_sklearn(model, "model", samples=samples, max_error=0.001)
    max_error = get_suggested_max_error(refusal)
    circuit = keylease.convert_sklearn(model, "model", samples=samples, max_error=max_error)
    # The predictions for these records are far above those for the samples.
    records = np.where(generator.random((400, 12)) < 0.9, 4.0, 1.0)
    assert measure_deviation(circuit, records, model.predict(records)) <= get_source_error(circuit)


@pytest.mark.parametrize(
    "model",
    [
        make_scaled_pipeline(PolynomialFeatures(3), Ridge()),
        TransformedTargetRegressor(
            make_scaled_pipeline(
                MLPRegressor(hidden_layer_sizes=(8,), max_iter=30, random_state=0)
            ),
            func=np.log1p,
            inverse_func=np.expm1,
        ),
    ],
    ids=["polynomial", "network_with_expm1"],
)
def test_bound_is_never_replaced_by_the_measured_deviation(model, monkeypatch):
    monkeypatch.setattr(comparison, "_DEVIATION_FACTOR", 0)
    samples, outcomes = draw_records(0, 300, np.float32)
    model.fit(samples, outcomes.astype(np.float32))
    with pytest.raises(keylease.InvalidCircuitError, match="float32 rounding"):
        keylease.convert_sklearn(model, "model", samples=samples, max_error=1e-6)


@pytest.mark.usefixtures("without_measured_error")
def test_bound_on_a_sum_covers_every_order_of_its_terms():
    for generator in map(np.random.default_rng, range(5)):
        samples = generator.uniform(0.9, 1, (200, 64)).astype(np.float32)
        model = Ridge(fit_intercept=False).fit(samples, samples.sum(axis=1))
        model.coef_ = generator.lognormal(0, 0.5, 64).astype(np.float32)
        circuit = keylease.convert_sklearn(model, "model", samples=samples)
        order = np.argsort(model.coef_)
        for columns in (order, order[::-1], generator.permutation(order)):
            expected = (samples * model.coef_)[:, columns].cumsum(axis=1)[:, -1]
            assert measure_deviation(circuit, samples, expected) <= get_source_error(circuit)
        # Every addition at the magnitude of the total would give this error.
        assert get_source_error(circuit) < 63 * np.spacing(expected.max()) / 2


def test_bound_on_a_sum_of_trees_is_the_maximum_of_a_small_ensemble():
    grid = np.array(list(itertools.product(range(6), repeat=3)), float)
    for generator in map(np.random.default_rng, range(5)):
        model = XGBRegressor(**TREE_OPTIONS).fit(grid, generator.normal(size=len(grid)))
        circuit = keylease.convert_sklearn(model, "model", samples=grid)
        (node,) = json.loads(circuit.json_text)["nodes"]
        bound = bound_tree_sum(node["trees"], 0) + node["bias"][0]
        assert bound == pytest.approx(model.predict(grid).max(), abs=1e-5)


def test_default_max_error_does_not_rise_above_the_spread_of_a_narrow_output():
    samples = np.random.default_rng(0).normal(50, 10, (200, 4)).astype(np.float32)
    score = (samples.sum(axis=1) - 200) / 20
    targets = np.column_stack([200_000 + 60_000 * score, 0.3 + 0.1 * score])
    model = make_pipeline(StandardScaler(), Ridge()).fit(samples, targets)
    with pytest.raises(keylease.InvalidCircuitError, match="float32"):
        keylease.convert_sklearn(model, "model", samples=samples)


@pytest.mark.filterwarnings("ignore::sklearn.exceptions.ConvergenceWarning")
def test_a_network_in_an_ensemble_does_not_exempt_the_link_of_another_member():
    samples = np.random.default_rng(0).integers(0, 10, (4000, 40)).astype(float)
    booster = TransformedTargetRegressor(
        XGBRegressor(max_depth=1, n_estimators=400, learning_rate=0.8, n_jobs=1),
        func=np.log1p,
        inverse_func=np.expm1,
    )
    network = MLPRegressor(hidden_layer_sizes=(2,), activation="tanh", max_iter=20, random_state=0)
    model = VotingRegressor([("booster", booster), ("network", network)], weights=[9, 1])
    model.fit(samples, np.exp(0.25 * (samples == 4).sum(axis=1)))
    with pytest.raises(keylease.InvalidCircuitError, match="float32 rounding"):
        keylease.convert_sklearn(model, "model", samples=samples)
