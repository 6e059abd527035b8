"""Seeded random pipelines, options, dtypes, containers and missing values against the libraries.

Each circuit matches its model within the stated conversion error, also on records that were not
among the samples, or the conversion is refused by name.
"""

import json
import os
import random
from dataclasses import dataclass
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import skl2onnx
import xgboost
from catboost import CatBoostClassifier, CatBoostRegressor
from lightgbm import LGBMClassifier, LGBMRegressor
from onnxruntime import InferenceSession
from sklearn import ensemble, linear_model, preprocessing, tree
from sklearn.compose import ColumnTransformer
from sklearn.impute import SimpleImputer
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from xgboost import XGBClassifier, XGBRegressor

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

# Set it for a longer search.
CASE_COUNT = int(os.environ.get("KEYLEASE_CONVERSION_CASE_COUNT", "160"))
TRAINING_COUNT = 240
RECORD_COUNT = 400
NUMERIC_COLUMNS = ["age", "bmi", "excess", "admissions", "date"]
CATEGORY_COLUMNS = ["ward", "site", "dose", "smoker"]
SCALERS = ["StandardScaler", "MinMaxScaler", "MaxAbsScaler", "RobustScaler"]


@dataclass
class Case:
    """`refusal` is the name by which the conversion must be refused, if it must."""

    model: Any
    samples: Any
    records: Any
    expected: Any
    refusal: str | None = None


def draw_patients(choices, generator):
    """Return a frame and a severity. Only the later records have the ward "new"."""
    count = RECORD_COUNT
    columns = {
        "age": generator.integers(20, 90, count),
        "bmi": generator.normal(27, 4, count).round(1).clip(18, 36),
        "excess": generator.integers(-3, 4, count),
        "admissions": generator.poisson(0.7, count).clip(0, 3),
        "date": 20240100 + generator.integers(1, 29, count),
        "ward": generator.choice(["ICU", "east", "NA", "038"], count),
        "site": generator.integers(15, size=count),
        "dose": generator.choice([0.1, 0.2, 0.35], count),
        "smoker": generator.random(count) < 0.3,
    }
    frame = pd.DataFrame(columns).astype({"ward": object})
    terms = [frame[name].astype("category").cat.codes for name in frame]
    severity = sum(generator.normal() * (term - term.mean()) / term.std() for term in terms) / 2
    dtype = choices.choice(["float32", "float64", "mixed", "original"])
    for name in [*NUMERIC_COLUMNS, "dose"] if dtype != "original" else ():
        narrow_dtype = "int16" if name in ("age", "excess", "admissions") else "float32"
        mixed_dtype = choices.choice(["float32", "float64", frame[name].dtype, narrow_dtype])
        frame[name] = frame[name].astype(mixed_dtype if dtype == "mixed" else dtype)
    return frame, severity.to_numpy() + generator.normal(0, 0.3, count)


def remove_cells(frame, name, markers, generator):
    dtype = frame[name].dtype
    dtype = object if name in ("ward", "smoker") else dtype if dtype.kind == "f" else float
    cells = frame[name].to_numpy(dtype, copy=True)
    for marker in markers:
        cells[generator.random(len(cells)) < 0.12] = marker
    frame[name] = pd.Series(cells, dtype=dtype)


def draw_estimator(choices):
    """Return an estimator, its class count or 0, and the name by which it is refused."""
    size = {"n_estimators": 4, "max_depth": choices.choice([2, 3]), "random_state": 0}
    library = size | {"n_jobs": 1, "verbosity": 0}
    method = choices.choice(["hist", "exact", "approx"])
    objective = choices.choice(["reg:squarederror", "count:poisson", "reg:absoluteerror"])
    class_count = choices.choice([2, 2, 3])
    forest = {"boosting_type": "rf", "subsample": 0.7, "subsample_freq": 1}
    boosting = choices.choice([{}, {"boosting_type": "dart"}, {"sigmoid": 1.5}, forest])
    return choices.choice(
        [
            (XGBClassifier(tree_method=method, **library), class_count, None),
            (XGBClassifier(**library), 2, None),
            (XGBRegressor(objective=objective, **library), 0, None),
            (LGBMClassifier(**boosting, **library), class_count, None),
            (LGBMRegressor(objective=choices.choice(["l1", "gamma"]), **library), 0, None),
            (ensemble.RandomForestClassifier(**size), class_count, None),
            (ensemble.GradientBoostingRegressor(**size), 0, None),
            (ensemble.HistGradientBoostingClassifier(max_iter=4, max_depth=3), class_count, None),
            (tree.DecisionTreeRegressor(max_depth=5, random_state=0), 0, None),
            (linear_model.LogisticRegression(C=0.1), class_count, None),
            (linear_model.Ridge(), 0, None),
            (MLPClassifier((3,), "tanh", max_iter=5, random_state=0), class_count, None),
            choices.choice(
                [
                    (LGBMRegressor(linear_tree=True, **library), 0, "linear_tree"),
                    (LGBMRegressor(zero_as_missing=True, **library), 0, "zero_as_missing"),
                    (XGBClassifier(objective="binary:hinge", **library), 2, "binary:hinge"),
                    (XGBRegressor(booster="dart", **library), 0, "booster"),
                ]
            ),
        ]
    )


def draw_numeric_steps(choices, frame, generator, *, is_linear, accepts_nan):
    marker = choices.choice([None, np.nan, np.nan, 99.9, -1.0])
    if marker is not None:
        remove_cells(frame, choices.choice(["age", "bmi"]), [marker], generator)
    steps = []
    if marker is not None and not (accepts_nan and np.isnan(marker) and choices.random() < 0.5):
        strategy = choices.choice(["mean", "median", "most_frequent", "constant"])
        indicates = choices.random() < 0.5
        options = {"strategy": strategy, "fill_value": 25, "add_indicator": indicates}
        steps.append(SimpleImputer(missing_values=marker, **options))
    if is_linear or choices.random() < 0.6:
        steps.append(getattr(preprocessing, choices.choice(SCALERS))())
    return make_pipeline(*steps) if steps else "passthrough"


def draw_category_steps(choices, frame, generator, name, container):
    markers = [[], [np.nan]]
    if name in ("ward", "smoker"):
        is_columnar = container in ("polars", "arrow")
        markers = [[], [None]] if is_columnar else [*markers, [None], [None, np.nan]]
    markers = choices.choice([*markers, ["?"]] if name == "ward" else markers)
    if markers:
        remove_cells(frame, name, markers, generator)
    steps = []
    if markers and choices.random() < 0.7:
        marker = "?" if markers == ["?"] else np.nan
        steps.append(SimpleImputer(missing_values=marker, strategy="most_frequent"))
    encoder = choices.choice(
        [
            preprocessing.OneHotEncoder(handle_unknown="ignore"),
            preprocessing.OneHotEncoder(handle_unknown="ignore", drop="first"),
            preprocessing.OneHotEncoder(handle_unknown="infrequent_if_exist", max_categories=3),
            preprocessing.OrdinalEncoder(
                handle_unknown="use_encoded_value", unknown_value=-1, encoded_missing_value=-2
            ),
        ]
    )
    return make_pipeline(*steps, encoder)


def convert_container(frame, container):
    if container == "pandas":
        return frame
    if container == "extension":
        dtypes = {"site": "category", "excess": "Int16", "admissions": "Float32"}
        return frame.astype({name: dtype for name, dtype in dtypes.items() if name in frame})
    if container == "numpy":
        return frame.to_numpy()
    table = pa.Table.from_pandas(frame, preserve_index=False)
    return table if container == "arrow" else pl.from_arrow(table)


def make_targets(severity, class_count):
    severity = severity[:TRAINING_COUNT]
    boundaries = np.quantile(severity, np.linspace(0, 1, class_count + 1)[1:-1])
    return np.digitize(severity, boundaries) if class_count else np.exp(severity / 3)


def fit_model(model, samples, severity, class_count):
    return model.fit(samples, make_targets(severity, class_count))


def draw_case(seed):
    choices, generator = random.Random(seed), np.random.default_rng(seed)
    frame, severity = draw_patients(choices, generator)
    estimator, class_count, refusal = draw_estimator(choices)
    name = type(estimator).__name__
    is_linear = name in ("LogisticRegression", "Ridge", "MLPClassifier")
    container = choices.choice(["pandas", "pandas", "extension", "polars", "arrow", "numpy"])
    # Scaled in float32, a date has a rounding error that a linear model's bound cannot cover.
    numeric_names = NUMERIC_COLUMNS[:-1] if is_linear or choices.random() < 0.5 else NUMERIC_COLUMNS
    category_names = choices.sample(CATEGORY_COLUMNS, choices.choice([0, 1, 2, 3]))
    frame = frame[numeric_names + category_names].copy()
    accepts_nan = name.startswith(("XGB", "LGBM", "Hist"))
    preparation = draw_numeric_steps(
        choices, frame, generator, is_linear=is_linear, accepts_nan=accepts_nan
    )
    if container == "arrow" and preparation == "passthrough":
        # scikit-learn cannot pass an Arrow table through.
        container = "polars"
    if category_names:
        branches = [("numbers", preparation, list(range(len(numeric_names))))]
        for index, column in enumerate(category_names, len(numeric_names)):
            steps = draw_category_steps(choices, frame, generator, column, container)
            branches.append((column, steps, [index]))
        threshold = 0 if name.startswith("Hist") else choices.choice([0, 0.3, 1])
        weights = choices.choice([None, None, {"numbers": 0.3}])
        preparation = ColumnTransformer(
            branches, sparse_threshold=threshold, transformer_weights=weights
        )
    if "ward" in frame:
        frame.loc[frame.index[TRAINING_COUNT::9], "ward"] = "new"
    records = convert_container(frame, container)
    samples = records[:TRAINING_COUNT]
    model = make_pipeline(preparation, estimator)
    if container == "pandas" and choices.random() < 0.3:
        sparse_options = [key for key in model.get_params() if key.endswith("sparse_output")]
        model.set_params(**dict.fromkeys(sparse_options, False)).set_output(transform="pandas")
    fit_model(model, samples, severity, class_count)
    expected = model.predict_proba(records) if class_count else model.predict(records)
    return Case(model, samples, records, expected[:, 1] if class_count == 2 else expected, refusal)


def draw_boosting_model(choices, samples, targets, class_count):
    """Return a fitted model of a boosting library, and its function that gives the output."""
    size = {"max_depth": choices.choice([2, 4, 9]), "random_state": 0}
    library = choices.choice(["xgboost", "lightgbm", "catboost"])
    is_native = choices.random() < 0.5
    classes = {"num_class": 3} if class_count == 3 else {}
    if library == "xgboost":
        size |= {"max_cat_to_onehot": choices.choice([1, 8]), "n_jobs": 1}
        if is_native:
            objective = {0: "reg:gamma", 2: "binary:logistic", 3: "multi:softprob"}[class_count]
            matrix = xgboost.DMatrix(samples, targets, enable_categorical=True)
            booster = xgboost.train({"objective": objective} | size | classes, matrix, 4)
            return booster, lambda x: booster.predict(xgboost.DMatrix(x, enable_categorical=True))
        model_class = XGBClassifier if class_count else XGBRegressor
        model = model_class(n_estimators=4, enable_categorical=True, **size)
    elif library == "lightgbm":
        size |= {"min_data_per_group": 3, "min_child_samples": 5, "n_jobs": 1, "verbosity": -1}
        if is_native:
            objective = {0: "poisson", 2: "binary", 3: "multiclass"}[class_count]
            dataset = lightgbm.Dataset(samples, targets)
            booster = lightgbm.train({"objective": objective} | size | classes, dataset, 4)
            return booster, booster.predict
        model = (LGBMClassifier if class_count else LGBMRegressor)(n_estimators=4, **size)
    else:
        size |= {"thread_count": 1, "verbose": 0, "allow_writing_files": False}
        size["nan_mode"] = choices.choice(["Min", "Max"])
        size["grow_policy"] = choices.choice(["SymmetricTree", "SymmetricTree", "Lossguide"])
        loss = {} if class_count else {"loss_function": choices.choice(["RMSE", "Poisson"])}
        model_class = CatBoostClassifier if class_count else CatBoostRegressor
        encoder = preprocessing.OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1)
        names = [name for name in samples if samples[name].dtype == "category"]
        model = model_class(iterations=4, **size, **loss)
        if names:
            encoding = ColumnTransformer([("codes", encoder, names)], remainder="passthrough")
            model = make_pipeline(encoding, model)
    model.fit(samples, targets)
    return model, model.predict_proba if class_count else model.predict


def draw_boosting_case(seed):
    """The libraries' own categories and missing values, without a step before them."""
    choices, generator = random.Random(seed), np.random.default_rng(seed)
    frame, severity = draw_patients(choices, generator)
    category_names = choices.sample(["ward", "site"], choices.choice([0, 1, 2]))
    frame = frame[NUMERIC_COLUMNS + category_names].copy()
    for name in choices.sample(["age", "bmi"], choices.choice([0, 1, 2])):
        remove_cells(frame, name, [np.nan], generator)
    frame = frame.astype(dict.fromkeys(category_names, "category"))
    for name in category_names if choices.random() < 0.5 else ():
        frame.loc[generator.random(len(frame)) < 0.1, name] = np.nan
    class_count = choices.choice([0, 2, 3])
    samples = frame[:TRAINING_COUNT]
    model, predict = draw_boosting_model(
        choices, samples, make_targets(severity, class_count), class_count
    )
    expected = predict(frame)
    return Case(model, samples, frame, expected[:, 1] if expected.shape[1:] == (2,) else expected)


def draw_onnx_case(seed):
    choices, generator = random.Random(seed), np.random.default_rng(seed)
    frame, severity = draw_patients(choices, generator)
    names = NUMERIC_COLUMNS[:-1]
    frame = frame[[*names, "dose", "ward", "site"]].astype(dict.fromkeys([*names, "dose"], float))
    preparation = ColumnTransformer(
        [
            (
                "numbers",
                draw_numeric_steps(choices, frame, generator, is_linear=True, accepts_nan=False),
                names,
            ),
            ("dose", preprocessing.OrdinalEncoder(), ["dose"]),
            ("ward", preprocessing.OneHotEncoder(handle_unknown="ignore"), ["ward"]),
            ("site", preprocessing.OneHotEncoder(handle_unknown="ignore"), ["site"]),
        ],
        sparse_threshold=0,
    )
    if hasattr(preparation.transformers[0][1][0], "add_indicator"):
        preparation.transformers[0][1][0].add_indicator = False
    size = {"n_estimators": 4, "max_depth": 3, "random_state": 0}
    estimator = choices.choice(
        [
            linear_model.LogisticRegression(),
            ensemble.RandomForestClassifier(**size),
            ensemble.GradientBoostingClassifier(**size),
            MLPClassifier((3,), max_iter=5, random_state=0),
        ]
    )
    class_count = choices.choice([2, 3])
    narrow = frame.astype(dict.fromkeys([*names, "dose"], np.float32))
    model = fit_model(
        make_pipeline(preparation, estimator), narrow[:TRAINING_COUNT], severity, class_count
    )
    exported = skl2onnx.to_onnx(
        model, narrow[:1], options={"zipmap": False}, target_opset={"": 18, "ai.onnx.ml": 3}
    )
    feeds = {name: narrow[[name]].to_numpy() for name in narrow}
    expected = InferenceSession(exported.SerializeToString()).run(None, feeds)[1]
    container = choices.choice(["pandas", "polars", "arrow"])
    records = convert_container(choices.choice([frame, narrow]), container)
    expected = expected[:, 1] if class_count == 2 else expected
    return Case(exported, records[:TRAINING_COUNT], records, expected)


def convert_case(case):
    convert = keylease.convert_onnx if hasattr(case.model, "graph") else keylease.convert_sklearn
    return convert(case.model, "model", samples=case.samples, max_error=0.01)


def assert_matches_library(case):
    if case.refusal:
        with pytest.raises(keylease.InvalidCircuitError, match=case.refusal):
            convert_case(case)
        return
    circuit = convert_case(case)
    (actual,) = circuit.evaluate(case.records).values()
    source_error = json.loads(circuit.json_text)["source_error"]
    np.testing.assert_allclose(actual, case.expected.reshape(actual.shape), 0, source_error)


@pytest.mark.parametrize("seed", range(CASE_COUNT))
def test_pipeline_matches_its_library(seed):
    assert_matches_library(draw_case(seed))


@pytest.mark.parametrize("seed", range(CASE_COUNT // 3))
def test_boosting_model_matches_its_library(seed):
    assert_matches_library(draw_boosting_case(seed))


@pytest.mark.parametrize("seed", range(CASE_COUNT // 5))
def test_exported_pipeline_matches_onnx_runtime(seed):
    assert_matches_library(draw_onnx_case(seed))


@pytest.mark.parametrize(
    ("draw", "seed"),
    [(draw_case, seed) for seed in (1, 4, 12, 14, 16)]
    + [(draw_onnx_case, 0)]
    + [(draw_boosting_case, seed) for seed in range(4)],
)
def test_encrypted_result_is_within_its_bound(client, draw, seed):
    case = draw(seed)
    circuit = convert_case(case)
    client.register_circuit(circuit)
    client.generate_keys()
    result = client.run(circuit, case.records[-64:])
    assert result.error_bound <= 0.01
    expected = case.expected[-64:].reshape(result.values.shape)
    np.testing.assert_allclose(result.values, expected, 0, result.error_bound)
