"""Converted models against their libraries' predictions on held-out records. No cluster runs."""

import json
from types import SimpleNamespace

import numpy as np
import pytest
from lightgbm import LGBMClassifier, LGBMRegressor
from patients import HELD_OUT, NUMERIC_COLUMNS, SEVERITY, TARGETS, TRAINING, remove_values
from sklearn import ensemble, linear_model, preprocessing, svm, tree
from sklearn.base import clone
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import TransformedTargetRegressor, make_column_transformer
from sklearn.decomposition import PCA
from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
from sklearn.feature_selection import RFE, SelectFromModel, SelectKBest
from sklearn.impute import KNNImputer, SimpleImputer
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.model_selection import GridSearchCV
from sklearn.multiclass import OneVsRestClassifier
from sklearn.neural_network import MLPClassifier, MLPRegressor
from sklearn.pipeline import make_pipeline, make_union
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder, OrdinalEncoder, StandardScaler
from xgboost import XGBClassifier, XGBModel, XGBRegressor, XGBRFClassifier, XGBRFRegressor

import keylease
from keylease._conversion import sklearn_trees

pytestmark = pytest.mark.filterwarnings(
    "ignore::sklearn.exceptions.ConvergenceWarning",
    "ignore:Found unknown categories",
    "ignore:X does not have valid feature names",
)

DIRTY_COLUMNS = ["glucose", "creatinine", "ward"]
DIRTY_TRAINING = remove_values(TRAINING, DIRTY_COLUMNS)
DIRTY_HELD_OUT = remove_values(HELD_OUT, DIRTY_COLUMNS)
PREPARATION = make_column_transformer(
    (make_pipeline(SimpleImputer(add_indicator=True), StandardScaler()), NUMERIC_COLUMNS),
    (make_pipeline(SimpleImputer(strategy="most_frequent"), OneHotEncoder()), ["ward", "stage"]),
)
FOREST_OPTIONS = {"n_estimators": 4, "max_depth": 5}
LIBRARY_OPTIONS = FOREST_OPTIONS | {"n_jobs": 1, "verbosity": 0}
CLASSIFIERS = [
    LogisticRegression(),
    linear_model.SGDClassifier(loss="log_loss", alpha=0.1),
    LinearDiscriminantAnalysis(),
    svm.LinearSVC(),
    svm.SVC(kernel="linear", decision_function_shape="ovo"),
    MLPClassifier((6, 4), max_iter=20),
    MLPClassifier((5,), "tanh", max_iter=20),
    tree.DecisionTreeClassifier(),
    ensemble.RandomForestClassifier(**FOREST_OPTIONS),
    ensemble.ExtraTreesClassifier(**FOREST_OPTIONS),
    ensemble.GradientBoostingClassifier(n_estimators=4),
    ensemble.HistGradientBoostingClassifier(max_iter=4),
    ensemble.AdaBoostClassifier(n_estimators=5),
    LGBMClassifier(**LIBRARY_OPTIONS),
    XGBClassifier(**LIBRARY_OPTIONS),
    XGBRFClassifier(**LIBRARY_OPTIONS),
    OneVsRestClassifier(LogisticRegression()),
    CalibratedClassifierCV(svm.LinearSVC(), cv=2),
    CalibratedClassifierCV(ensemble.RandomForestClassifier(**FOREST_OPTIONS), cv=2),
    GridSearchCV(
        make_pipeline(SelectKBest(k=4), LogisticRegression()), {"selectkbest__k": [3, 5]}, cv=2
    ),
    RFE(LogisticRegression(), step=3),
    ensemble.VotingClassifier(
        [("a", LogisticRegression()), ("b", tree.DecisionTreeClassifier(max_depth=2))],
        voting="soft",
        weights=[2, 1],
    ),
]
REGRESSORS = [
    linear_model.PoissonRegressor(),
    linear_model.GammaRegressor(),
    linear_model.TweedieRegressor(power=0),
    linear_model.OrthogonalMatchingPursuitCV(cv=2),
    svm.LinearSVR(),
    MLPRegressor(hidden_layer_sizes=(5,), activation="logistic", max_iter=20),
    ensemble.RandomForestRegressor(**FOREST_OPTIONS),
    ensemble.AdaBoostRegressor(n_estimators=5),
    ensemble.GradientBoostingRegressor(loss="huber", n_estimators=4),
    ensemble.HistGradientBoostingRegressor(loss="poisson", max_iter=4),
    LGBMRegressor(objective="poisson", **LIBRARY_OPTIONS),
    XGBRegressor(objective="survival:cox", **LIBRARY_OPTIONS),
    TransformedTargetRegressor(Ridge(), func=np.log, inverse_func=np.exp),
    *(
        TransformedTargetRegressor(Ridge(), transformer=transformer)
        for transformer in (
            StandardScaler(),
            StandardScaler(with_mean=False),
            StandardScaler(with_std=False),
            preprocessing.MinMaxScaler((-1, 3)),
            preprocessing.MaxAbsScaler(),
            preprocessing.RobustScaler(),
            preprocessing.RobustScaler(with_centering=False),
            preprocessing.FunctionTransformer(np.log, np.exp),
        )
    ),
    XGBRFRegressor(**LIBRARY_OPTIONS),
    make_pipeline(SelectFromModel(Ridge()), preprocessing.PolynomialFeatures(3), Ridge()),
    make_pipeline(make_union(PCA(2), preprocessing.MinMaxScaler()), Ridge()),
]


@pytest.fixture(autouse=True)
def seed_estimators():
    """An estimator without `random_state` draws from NumPy's global generator."""
    np.random.seed(0)


def assert_agrees(model, training, held_out, **options):
    circuit = keylease.convert_sklearn(model, "model", samples=training, **options)
    ((name, actual),) = circuit.evaluate(held_out).items()
    method = {"probability": "predict_proba", "logit": "decision_function", "prediction": "predict"}
    is_float32 = isinstance(model[-1] if hasattr(model, "steps") else model, XGBModel)
    expected = getattr(model, method[name])(held_out).reshape(len(held_out), -1)
    np.testing.assert_allclose(
        actual,
        expected[:, 1:] if expected.shape[1] == 2 else expected,
        atol=1e-5 if is_float32 else 1e-9,
    )
    return circuit


@pytest.mark.parametrize(
    ("estimator", "class_count"),
    [(model, count) for model in CLASSIFIERS for count in (2, 3)]
    + [(model, 0) for model in REGRESSORS],
    ids=lambda value: str(value).partition("(")[0],
)
def test_pipeline_on_raw_records(estimator, class_count):
    model = clone(make_pipeline(PREPARATION, estimator)).fit(DIRTY_TRAINING, TARGETS[class_count])
    assert_agrees(model, DIRTY_TRAINING, DIRTY_HELD_OUT)


@pytest.mark.parametrize(
    "encoder",
    [
        OneHotEncoder(handle_unknown="ignore", drop="first"),
        OneHotEncoder(handle_unknown="infrequent_if_exist", max_categories=3),
        OrdinalEncoder(
            handle_unknown="use_encoded_value", unknown_value=9, encoded_missing_value=-1
        ),
        make_pipeline(
            OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=np.nan),
            SimpleImputer(),
        ),
        make_pipeline(
            SimpleImputer(strategy="most_frequent", add_indicator=True),
            preprocessing.TargetEncoder(target_type="continuous"),
        ),
    ],
    ids=lambda value: str(value).partition("(")[0],
)
@pytest.mark.parametrize("estimator", [Ridge(), tree.DecisionTreeRegressor()], ids=str)
def test_unknown_and_missing_categories(encoder, estimator):
    model = make_pipeline(
        make_column_transformer((encoder, ["ward"]), (encoder, ["stage"])), estimator
    )
    held_out = DIRTY_HELD_OUT.replace({"ward": {"day": "new"}, "stage": {35: 99}})
    assert_agrees(clone(model).fit(DIRTY_TRAINING, SEVERITY), DIRTY_TRAINING, held_out)


def test_array_of_objects_is_matched_by_position():
    preparation = make_column_transformer((SimpleImputer(), [2]), (OneHotEncoder(), [4]))
    model = make_pipeline(preparation, Ridge()).fit(DIRTY_TRAINING.to_numpy(), SEVERITY)
    assert_agrees(model, DIRTY_TRAINING.to_numpy(), DIRTY_HELD_OUT.to_numpy())


@pytest.mark.parametrize("estimator", [Ridge(), tree.DecisionTreeRegressor()], ids=str)
def test_number_may_mark_a_missing_value(estimator):
    training, held_out = (
        frame[NUMERIC_COLUMNS].fillna(-999) for frame in (DIRTY_TRAINING, DIRTY_HELD_OUT)
    )
    model = make_pipeline(SimpleImputer(missing_values=-999, add_indicator=True), estimator)
    circuit = assert_agrees(model.fit(training, SEVERITY), training, held_out)
    assert min(json.loads(circuit.json_text)["inputs"][0]["min"]) > -100


@pytest.mark.parametrize(
    "model",
    [
        ensemble.RandomForestRegressor(**FOREST_OPTIONS),
        ensemble.HistGradientBoostingRegressor(max_iter=9, min_samples_leaf=3),
        LGBMRegressor(**LIBRARY_OPTIONS),
        XGBRegressor(**LIBRARY_OPTIONS),
    ],
    ids=lambda model: type(model).__name__,
)
def test_trees_route_missing_values_themselves(model):
    training, held_out = (
        DIRTY_TRAINING[NUMERIC_COLUMNS],
        remove_values(HELD_OUT[NUMERIC_COLUMNS], NUMERIC_COLUMNS),
    )
    assert_agrees(model.fit(training, SEVERITY), training, held_out)


def test_histogram_boosting_splits_sets_of_categories():
    model = ensemble.HistGradientBoostingClassifier(
        max_iter=9, categorical_features=["ward", "stage"]
    )
    held_out = DIRTY_HELD_OUT.replace({"ward": {"day": "new"}})
    assert_agrees(model.fit(DIRTY_TRAINING, TARGETS[2]), DIRTY_TRAINING, held_out)


@pytest.mark.parametrize(
    "scaler", ["passthrough", StandardScaler(), preprocessing.MinMaxScaler()], ids=str
)
@pytest.mark.parametrize(
    "estimator",
    [
        tree.DecisionTreeRegressor(),
        ensemble.AdaBoostRegressor(),
        ensemble.HistGradientBoostingRegressor(max_iter=9, min_samples_leaf=1),
        LGBMRegressor(min_child_samples=1, min_data_in_bin=1, **LIBRARY_OPTIONS),
        XGBRegressor(**LIBRARY_OPTIONS),
    ],
    ids=lambda model: type(model).__name__,
)
def test_values_at_and_beside_thresholds_go_the_model_s_way(scaler, estimator):
    training = np.arange(1, 60, 2)[:, np.newaxis] / 10
    model = make_pipeline(scaler, estimator).fit(training, SEVERITY[:30])
    factors = 1 + np.array([0, 2e-16, -2e-16, 1e-8, -1e-8, 4e-8, -4e-8, 1e-7, -1e-7])
    samples = training if scaler == "passthrough" and isinstance(estimator, XGBModel) else None
    assert_agrees(model, samples, np.outer(np.arange(61) / 10, factors).reshape(-1, 1))


def test_default_range_stays_within_a_function_s_domain():
    preparation = make_column_transformer(
        (FunctionTransformer(np.log), ["creatinine"]), (FunctionTransformer(np.sqrt), ["smoker"])
    )
    circuit = assert_agrees(
        make_pipeline(preparation, Ridge()).fit(TRAINING, SEVERITY), TRAINING, HELD_OUT
    )
    assert json.loads(circuit.json_text)["inputs"][0]["min"] == [0.125, 0]


def test_logits_of_a_network_precede_its_softmax():
    records = TRAINING[NUMERIC_COLUMNS]
    model = make_pipeline(StandardScaler(), MLPClassifier((4,), max_iter=5)).fit(
        records, TARGETS[3]
    )
    logits = keylease.convert_sklearn(model, "model", samples=records, logits=True).evaluate(
        records
    )["logit"]
    expected = model.predict_proba(records)
    np.testing.assert_allclose(
        logits - logits[:, :1], np.log(expected / expected[:, :1]), atol=1e-9
    )


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (make_pipeline(KNNImputer(), Ridge()), "KNNImputer"),
        (make_pipeline(FunctionTransformer(np.sin), Ridge()), "FunctionTransformer of .*sin"),
        (make_pipeline(PCA(), tree.DecisionTreeRegressor()), "DecisionTreeRegressor after a step"),
        (svm.SVC(), "kernel='rbf'"),
        (ensemble.AdaBoostRegressor(Ridge()), "AdaBoostRegressor of Ridge"),
        (CalibratedClassifierCV(method="temperature", cv=2), "temperature"),
    ],
)
def test_unsupported_step_is_refused_by_name(model, message):
    records = TRAINING[NUMERIC_COLUMNS]
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.convert_sklearn(model.fit(records, TARGETS[2]), "model", samples=records)


@pytest.mark.parametrize(
    "model", [linear_model.MultiTaskLassoCV(cv=2), linear_model.MultiTaskElasticNetCV(cv=2)]
)
def test_cross_validated_regression_of_several_targets(model):
    targets = np.column_stack([TARGETS[0], TARGETS[2], TARGETS[3]])
    model.fit(TRAINING[NUMERIC_COLUMNS], targets)
    assert_agrees(model, TRAINING[NUMERIC_COLUMNS], HELD_OUT[NUMERIC_COLUMNS])


@pytest.mark.parametrize("seed", range(4))
def test_square_root_whose_domain_ends_at_the_least_sample(seed):
    samples = np.random.default_rng(seed).uniform(0.1, 90, (50, 3))
    root = preprocessing.FunctionTransformer(np.sqrt)
    model = make_pipeline(preprocessing.MinMaxScaler(), root, Ridge())
    model.fit(samples, samples.sum(axis=1) / 300)
    circuit = keylease.convert_sklearn(model, "model", samples=samples, max_error=0.05)
    actual = circuit.evaluate(samples)["prediction"][:, 0]
    np.testing.assert_allclose(actual, model.predict(samples), atol=1e-6)


@pytest.mark.parametrize(
    "model",
    [
        LGBMRegressor(**LIBRARY_OPTIONS),
        make_pipeline(LGBMRegressor(**LIBRARY_OPTIONS)),
        ensemble.VotingRegressor([("a", LGBMRegressor(**LIBRARY_OPTIONS))]),
        TransformedTargetRegressor(LGBMRegressor(**LIBRARY_OPTIONS)),
        OneVsRestClassifier(LGBMClassifier(**LIBRARY_OPTIONS)),
        CalibratedClassifierCV(make_pipeline(LGBMClassifier(**LIBRARY_OPTIONS)), cv=2),
    ],
    ids=lambda model: type(model).__name__,
)
def test_lightgbm_without_feature_names_in_still_matches_columns_by_name(model, monkeypatch):
    # LightGBM has this attribute only since 4.5.
    monkeypatch.delattr("lightgbm.LGBMModel.feature_names_in_")
    model.fit(TRAINING[NUMERIC_COLUMNS], TARGETS[2])
    circuit = assert_agrees(model, TRAINING[NUMERIC_COLUMNS], HELD_OUT[NUMERIC_COLUMNS])
    expected = circuit.evaluate(HELD_OUT[NUMERIC_COLUMNS])
    np.testing.assert_equal(circuit.evaluate(HELD_OUT[NUMERIC_COLUMNS[::-1]]), expected)


@pytest.mark.parametrize("allows_nan", [False, True])
def test_tags_of_scikit_learn_before_1_6_are_read(allows_nan):
    model = SimpleNamespace(_get_tags=lambda: {"allow_nan": allows_nan})
    assert sklearn_trees.allows_missing_values(model) == allows_nan
