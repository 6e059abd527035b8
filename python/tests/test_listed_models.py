"""Every kind of model that docs/models.md lists converts with default options, and runs encrypted.

Each case is keyed by the words of the manual's tables that it covers, separated by `|`.
"""

import re
from pathlib import Path

import lightgbm
import numpy as np
import pytest
import skl2onnx
import statsmodels.api as sm
import statsmodels.formula.api as smf
import xgboost
from catboost import CatBoostClassifier
from onnxruntime import InferenceSession
from patients import NUMERIC_COLUMNS, TARGETS, TRAINING, remove_values
from sklearn import ensemble, linear_model, preprocessing, svm, tree
from sklearn.base import clone
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import TransformedTargetRegressor, make_column_transformer
from sklearn.decomposition import PCA, TruncatedSVD
from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
from sklearn.feature_selection import SelectKBest
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.model_selection import GridSearchCV
from sklearn.multiclass import OneVsRestClassifier
from sklearn.neural_network import MLPClassifier, MLPRegressor
from sklearn.pipeline import make_pipeline, make_union
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder, StandardScaler
from test_onnx_semantics import DOSE_ENCODER, IMPUTER, make_model

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

MANUAL = Path(__file__).parents[2] / "docs/models.md"
# Few records keep the default trees small.
RECORD_COUNT = 60
PATIENTS = TRAINING[:RECORD_COUNT]
NUMBERS = PATIENTS[NUMERIC_COLUMNS]
OUTCOMES = {class_count: targets[:RECORD_COUNT] * 1 for class_count, targets in TARGETS.items()}
COUNTS = np.random.default_rng(0).negative_binomial(2, 2 / (2 + OUTCOMES[0]))


def add_scaler(estimator):
    return make_pipeline(StandardScaler(), estimator)


PREPARATION = make_column_transformer(
    (make_pipeline(SimpleImputer(), StandardScaler()), ["glucose"]),
    (preprocessing.MinMaxScaler(), ["age"]),
    (preprocessing.MaxAbsScaler(), ["smoker"]),
    (preprocessing.RobustScaler(), ["creatinine"]),
    (OneHotEncoder(), ["ward"]),
    (preprocessing.OrdinalEncoder(), ["stage"]),
    (preprocessing.TargetEncoder(), ["ward"]),
)
# With the number of classes, or 0 for a regression.
ESTIMATORS = {
    "FeatureUnion|PCA|TruncatedSVD|feature selection|linear": (
        make_pipeline(
            make_union(PCA(), TruncatedSVD(), SelectKBest()), linear_model.LinearRegression()
        ),
        0,
    ),
    "parameter searches": (GridSearchCV(add_scaler(Ridge()), {"ridge__alpha": [1, 9]}), 0),
    "sigmoid calibration|linear SVMs": (add_scaler(CalibratedClassifierCV(svm.LinearSVC())), 2),
    "isotonic calibration of two classes": (
        add_scaler(CalibratedClassifierCV(LogisticRegression(), method="isotonic")),
        2,
    ),
    "soft voting|discriminant analysis": (
        add_scaler(
            ensemble.VotingClassifier(
                [("a", LogisticRegression()), ("b", LinearDiscriminantAnalysis())], voting="soft"
            )
        ),
        2,
    ),
    "one-versus-rest": (add_scaler(OneVsRestClassifier(LogisticRegression())), 3),
    "TransformedTargetRegressor": (
        TransformedTargetRegressor(Ridge(), func=np.log, inverse_func=np.exp),
        0,
    ),
    "PolynomialFeatures": (
        make_pipeline(StandardScaler(), preprocessing.PolynomialFeatures(), Ridge()),
        0,
    ),
    "SplineTransformer": (make_pipeline(preprocessing.SplineTransformer(), Ridge()), 0),
    "FunctionTransformer of np.log|np.sqrt|the like": (
        make_pipeline(
            make_column_transformer(
                (FunctionTransformer(np.log), ["glucose"]), (FunctionTransformer(np.sqrt), ["age"])
            ),
            Ridge(),
        ),
        0,
    ),
    "generalized linear regression": (add_scaler(linear_model.PoissonRegressor()), 0),
    "MLPClassifier": (add_scaler(MLPClassifier()), 2),
    "MLPRegressor": (add_scaler(MLPRegressor()), 0),
    "Decision trees": (tree.DecisionTreeClassifier(), 3),
    "random forests": (ensemble.RandomForestClassifier(), 2),
    "extra trees": (ensemble.ExtraTreesClassifier(), 2),
    "AdaBoost": (ensemble.AdaBoostClassifier(), 2),
    "gradient": (ensemble.GradientBoostingRegressor(), 0),
    "histogram boosting": (ensemble.HistGradientBoostingClassifier(), 2),
    "CatBoost": (CatBoostClassifier(thread_count=1, verbose=0, allow_writing_files=False), 2),
    "XGBoost": (xgboost.XGBClassifier(n_jobs=1), 2),
    "LightGBM": (lightgbm.LGBMRegressor(n_jobs=1, verbosity=-1), 0),
}

EXOG = sm.add_constant(NUMBERS)
LINKS = sm.families.links
STATSMODELS = {
    "Logit": sm.Logit(OUTCOMES[2], EXOG),
    "MNLogit": sm.MNLogit(OUTCOMES[3], EXOG),
    "Poisson": sm.Poisson(COUNTS, EXOG),
    "NegativeBinomial": sm.NegativeBinomial(COUNTS, EXOG),
    "OLS": sm.OLS(OUTCOMES[0], EXOG),
    "WLS": sm.WLS(OUTCOMES[0], EXOG, PATIENTS["stage"]),
    "GLS": sm.GLS(OUTCOMES[0], EXOG),
    "RLM": sm.RLM(OUTCOMES[0], EXOG),
    "QuantReg": sm.QuantReg(OUTCOMES[0], EXOG),
    "GEE with the logit": sm.GEE(
        OUTCOMES[2], EXOG, PATIENTS["stage"], family=sm.families.Binomial()
    ),
    "GLM|log": sm.GLM(OUTCOMES[0], EXOG, sm.families.Gamma(LINKS.Log())),
    "complementary log-log link": sm.GLM(OUTCOMES[2], EXOG, sm.families.Binomial(LINKS.CLogLog())),
    "identity|Formulas may have categories|interactions|splines": smf.glm(
        "outcome ~ ward + smoker:glucose + cr(age, df=3)", PATIENTS.assign(outcome=OUTCOMES[0])
    ),
}

GENERATOR = np.random.default_rng(0)
SIGNALS = GENERATOR.uniform(0.5, 1.5, (RECORD_COUNT, 8)).astype(np.float32)


def draw_weights(*shape):
    return GENERATOR.uniform(-0.5, 0.5, shape).astype(np.float32)


TO_CHANNELS = ("Reshape", [np.array([-1, 2, 4])], {})
# Its outputs lie around zero. A kink on a wider range takes several times as long.
NARROW_LAYER = ("MatMul", [np.kron(draw_weights(4, 3), np.float32([[0.1], [-0.1]]))], {})
POOLING = {"kernel_shape": [2], "strides": [2]}
ONNX_LAYERS = {
    "reshaping|Pad|Conv|BatchNormalization|average pooling|ReduceMean|Gemm|selection|ReduceSum": [
        TO_CHANNELS,
        ("Pad", [np.array([0, 0, 1, 0, 0, 0])], {}),
        ("Conv", [draw_weights(3, 2, 2)], {}),
        ("BatchNormalization", [*draw_weights(3, 3), np.float32([1, 2, 3])], {}),
        ("AveragePool", [], POOLING),
        ("ReduceMean", [np.array([2])], {"keepdims": 0}),
        ("Gemm", [draw_weights(3, 4), draw_weights(4)], {}),
        ("Gather", [np.array([0, 3])], {"axis": 1}),
        ("ReduceSum", [np.array([1])], {}),
    ],
    "Arithmetic": [(name, [np.float32(3)], {}) for name in ("Add", "Mul", "Sub", "Div")],
    **{
        name: [NARROW_LAYER, (name, [], {})]
        for name in ("Relu", "LeakyRelu", "Gelu", "Erf", "Sigmoid", "Tanh", "Softplus", "Softmax")
    },
    "MatMul|Abs": [NARROW_LAYER, ("Abs", [], {})],
    **{name: [(name, [], {})] for name in ("Exp", "Log", "Sqrt")},
    "Pow": [("Pow", [np.float32(1.2)], {})],
    **{name: [NARROW_LAYER, (name, [np.float32(0)], {})] for name in ("Min", "Max")},
    "Clip": [NARROW_LAYER, ("Clip", [np.float32(-0.02), np.float32(0.02)], {})],
    "max pooling": [
        ("Mul", [np.float32(0.1)], {}),
        TO_CHANNELS,
        ("MaxPool", [], POOLING),
        ("Flatten", [], {}),
    ],
    "ReduceMax": [NARROW_LAYER, ("ReduceMax", [np.array([1])], {})],
    "LayerNormalization of a whole record": [
        ("MatMul", [draw_weights(8, 4) / 10], {}),
        ("Add", [np.float32([-1, 0, 1, 2])], {}),
        ("LayerNormalization", [draw_weights(4)], {}),
    ],
    "Imputer": [IMPUTER],
    "LabelEncoder": [DOSE_ENCODER],
}
EXPORTED_ESTIMATORS = {
    "TreeEnsembleClassifier": (tree.DecisionTreeClassifier(), 2),
    "Regressor": (tree.DecisionTreeRegressor(), 0),
    "linear models|Scaler|OneHotEncoder": (
        make_pipeline(
            make_column_transformer((StandardScaler(), ["age"]), (OneHotEncoder(), ["ward"])),
            LogisticRegression(),
        ),
        2,
    ),
}
PREPARATION_NAMES = (
    "Pipeline|ColumnTransformer|SimpleImputer|one-hot|ordinal|target encoders|standard|min-max|"
    "max-abs|robust scalers|logistic"
)
BOOSTER_NAMES = "also as a Booster"
# test_cox_models.py runs these, because they need another release of pandas.
COX_NAMES = "lifelines' CoxPHFitter|scikit-survival's CoxPHSurvivalAnalysis|CoxnetSurvivalAnalysis"


@pytest.fixture(autouse=True)
def seed_estimators():
    """An estimator without `random_state` draws from NumPy's global generator."""
    np.random.seed(0)


def test_cases_cover_the_manual():
    tables = re.search(r"These steps convert.*?\n###", MANUAL.read_text(), re.DOTALL)[0]
    cells = re.findall(r"^\| (?!Kind)[^|]+ \| (.*) \|$", tables.replace("`", ""), re.MULTILINE)
    listed = {
        name.strip().lower()
        for cell in cells
        for name in re.split(r"[,;]|\. | and | or ", re.sub(r"\(.*?\)|\. No .*", "", cell))
    }
    keys = [*ESTIMATORS, *STATSMODELS, *ONNX_LAYERS, *EXPORTED_ESTIMATORS]
    covered = "|".join([*keys, PREPARATION_NAMES, BOOSTER_NAMES, COX_NAMES]).lower().split("|")
    assert set(covered) >= listed - {""} >= {"pipeline", "catboost", "gemm", "labelencoder"}


def assert_runs(client, circuit, records, expected, max_error=0.01):
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, records)
    expected = np.reshape(np.asarray(expected, float), (len(records), -1))
    if expected.shape[1] == 2 and result.values.shape[1] == 1:
        expected = expected[:, 1:]
    assert result.error_bound <= max_error
    np.testing.assert_allclose(result.values, expected, rtol=0, atol=result.error_bound)


def assert_estimator_runs(client, estimator, class_count, records):
    model = clone(estimator).fit(records, OUTCOMES[class_count])
    circuit = keylease.convert_sklearn(model, "model", samples=records)
    assert_runs(client, circuit, records, getattr(model, "predict_proba", model.predict)(records))


@pytest.mark.parametrize("name", ESTIMATORS)
def test_estimator_runs(client, name):
    assert_estimator_runs(client, *ESTIMATORS[name], NUMBERS)


def test_default_cox_model_of_xgboost_runs(client):
    generator = np.random.default_rng(0)
    ages, levels = generator.integers(18, 95, 500), generator.lognormal(0, 0.4, 500).round(2)
    records = np.column_stack([ages, levels, generator.normal(27, 5, (500, 2)).round(1)])
    event_times = generator.exponential(np.exp(1 - 0.04 * (ages - 60) - 0.8 * np.log(levels)))
    censoring_times = generator.exponential(6, 500)
    times = np.where(event_times < censoring_times, event_times, -censoring_times)
    model = xgboost.XGBRegressor(objective="survival:cox", n_jobs=1).fit(records, times)
    # The model's float32 rounding, times its greatest hazard, exceeds the default.
    with pytest.raises(keylease.InvalidCircuitError, match="pass max_error=") as refusal:
        keylease.convert_sklearn(model, "hazard", samples=records)
    max_error = float(re.search(r"max_error=([\d.e+]+)", str(refusal.value))[1])
    circuit = keylease.convert_sklearn(model, "hazard", samples=records, max_error=max_error)
    expected = model.predict(records)
    np.testing.assert_allclose(circuit.evaluate(records)["prediction"][:, 0], expected, rtol=1e-4)
    rows = np.argsort(expected)[[0, 250, -1]]
    assert_runs(client, circuit, records[rows], expected[rows], max_error)


def test_preparation_runs(client):
    estimator = make_pipeline(PREPARATION, LogisticRegression())
    assert_estimator_runs(client, estimator, 2, remove_values(PATIENTS, ["glucose"]))


@pytest.mark.parametrize("library", [lightgbm, xgboost], ids=lambda library: library.__name__)
def test_booster_runs(client, library):
    is_xgboost = library is xgboost
    training = (xgboost.DMatrix if is_xgboost else lightgbm.Dataset)(NUMBERS, OUTCOMES[0])
    booster = library.train({"nthread": 1, "verbosity": 0}, training)
    circuit = keylease.convert_sklearn(booster, "model", samples=NUMBERS)
    assert_runs(client, circuit, NUMBERS, booster.predict(training if is_xgboost else NUMBERS))


@pytest.mark.parametrize("name", STATSMODELS)
def test_statsmodels_results_run(client, name):
    results = STATSMODELS[name].fit()
    records = PATIENTS if hasattr(results.model, "formula") and results.model.formula else EXOG
    circuit = keylease.convert_sklearn(results, "model", samples=records)
    assert_runs(client, circuit, records, results.predict(records))


@pytest.mark.parametrize("name", ONNX_LAYERS)
def test_onnx_operators_run(client, name):
    records = np.float32([[0.1], [0.3]]) if name == "LabelEncoder" else SIGNALS
    model = make_model(ONNX_LAYERS[name], records)
    model.opset_import[0].version = 20
    (expected,) = InferenceSession(model.SerializeToString()).run(None, {"t0": records})
    assert_runs(client, keylease.convert_onnx(model, "model", samples=records), records, expected)


@pytest.mark.parametrize("name", EXPORTED_ESTIMATORS)
def test_exported_estimator_runs(client, name):
    estimator, class_count = EXPORTED_ESTIMATORS[name]
    records = NUMBERS.astype(np.float32)
    if "OneHotEncoder" in name:
        records = records[["age"]].assign(ward=PATIENTS["ward"])
    model = clone(estimator).fit(records, OUTCOMES[class_count])
    is_table = "ward" in records
    exported = skl2onnx.to_onnx(model, records[:1] if is_table else records[:1].to_numpy())
    circuit = keylease.convert_onnx(exported, "model", samples=records)
    assert_runs(client, circuit, records, getattr(model, "predict_proba", model.predict)(records))
