"""On records of any container and dtype, a circuit agrees with its model or refuses them."""

import itertools
import pickle
from collections import Counter

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
import statsmodels.api as sm
import statsmodels.formula.api as smf
from catboost import CatBoostClassifier, CatBoostRegressor
from lightgbm import LGBMRegressor
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import TransformedTargetRegressor
from sklearn.ensemble import VotingRegressor
from sklearn.frozen import FrozenEstimator
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, PoissonRegressor, Ridge
from sklearn.multiclass import OneVsRestClassifier
from sklearn.pipeline import FeatureUnion, make_pipeline
from sklearn.preprocessing import FunctionTransformer, OneHotEncoder, StandardScaler
from xgboost import XGBRegressor

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

TREE_OPTIONS = {"n_estimators": 4, "max_depth": 3, "n_jobs": 1, "verbosity": 0}
CATBOOST_OPTIONS = {"iterations": 3, "verbose": 0, "thread_count": 1, "allow_writing_files": False}


def encode_dictionary(frame):
    return pa.table(
        {**frame.to_dict("list"), "grade": pa.array(frame["grade"]).dictionary_encode()}
    )


FORMS = {
    "categorical": lambda frame: frame.astype({"grade": "category"}),
    "reversed_categories": lambda frame: frame.astype(
        {"grade": pd.CategoricalDtype(sorted(set(frame["grade"]), reverse=True))}
    ),
    "dictionary": encode_dictionary,
    "integers": lambda frame: frame,
    "floats": lambda frame: frame.astype(float),
    "nullable": lambda frame: frame.convert_dtypes(),
    "sparse": lambda frame: frame.astype(pd.SparseDtype(float, 0)),
    "int8": lambda frame: frame.clip(upper=127).astype("int8"),
    "booleans": lambda frame: frame > 2,
    "integer_array": lambda frame: frame.to_numpy(),
    "float_array": lambda frame: frame.to_numpy(float),
    "integer_lists": lambda frame: frame.to_numpy().tolist(),
    "polars": lambda frame: pl.DataFrame(frame.to_dict("list")),
    "arrow": lambda frame: pa.table(frame.to_dict("list")),
}


def draw_cohort(seed):
    generator = np.random.default_rng(seed)
    columns = {"dose": generator.integers(0, 9, 300), "grade": generator.integers(1, 6, 300)}
    frame = pd.DataFrame(columns)
    return frame, frame["dose"] / 4 + generator.normal(size=6)[frame["grade"]]


def predict(model, records):
    if hasattr(model, "predict_proba"):
        return model.predict_proba(records)[:, 1]
    return np.asarray(model.predict(records))


def assert_agrees(circuit, records, expected, message=""):
    (actual,) = circuit.evaluate(records).values()
    np.testing.assert_allclose(actual[:, 0], expected, atol=1e-4, err_msg=message)


def compare_all_forms(model, circuit, frame):
    """Return how many forms are accepted and refused, among those that the model takes."""
    outcomes = Counter()
    for name, convert in FORMS.items():
        try:
            expected = predict(model, convert(frame))
        except Exception:
            continue
        try:
            assert_agrees(circuit, convert(frame), expected, name)
            outcomes["accepted"] += 1
        except keylease.InvalidInputError:
            outcomes["refused"] += 1
    return outcomes


@pytest.mark.parametrize(
    ("model", "form"),
    [
        *itertools.product(
            [XGBRegressor(enable_categorical=True, **TREE_OPTIONS), LGBMRegressor(**TREE_OPTIONS)],
            ["categorical", "reversed_categories", "integers", "integer_array", "polars"],
        ),
        (XGBRegressor(feature_types=["q", "c"], **TREE_OPTIONS), "float_array"),
        (make_pipeline("passthrough", LGBMRegressor(**TREE_OPTIONS)), "categorical"),
        (make_pipeline(StandardScaler(), XGBRegressor(**TREE_OPTIONS)), "categorical"),
        (make_pipeline(SimpleImputer(), XGBRegressor(**TREE_OPTIONS)), "floats"),
        (make_pipeline(FunctionTransformer(), XGBRegressor(**TREE_OPTIONS)), "float_array"),
        (CatBoostRegressor(**CATBOOST_OPTIONS), "integers"),
    ],
    ids=lambda value: str(value).partition("(")[0],
)
def test_boosting_model_agrees_on_each_form_or_refuses_it(model, form):
    for frame, targets in map(draw_cohort, range(2)):
        samples = FORMS[form](frame)
        circuit = keylease.convert_sklearn(model.fit(samples, targets), "model", samples=samples)
        assert_agrees(circuit, samples, predict(model, samples))
        assert compare_all_forms(model, circuit, frame)["accepted"] > 0


def test_mapping_has_the_labels_of_categories():
    frame, targets = draw_cohort(0)
    samples = FORMS["categorical"](frame)
    model = LGBMRegressor(**TREE_OPTIONS).fit(samples, targets)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, frame.to_dict("records"), model.predict(samples))


@pytest.mark.parametrize("form", ["integers", "integer_array", "float_array"])
def test_large_integers_are_rounded_only_where_lightgbm_does(form):
    frame, targets = draw_cohort(0)
    frame["dose"] += 2**25
    model = LGBMRegressor(**TREE_OPTIONS).fit(frame.to_numpy(float), targets)
    circuit = keylease.convert_sklearn(model, "model", samples=FORMS[form](frame))
    assert set(compare_all_forms(model, circuit, frame)) == {"accepted", "refused"}


@pytest.mark.parametrize("strategy", ["most_frequent", "constant", "mean"])
@pytest.mark.parametrize("fill_value", [1.5, 3, 200])
def test_fill_value_is_not_cast_to_the_dtype_of_records(strategy, fill_value):
    frame, targets = draw_cohort(0)
    samples = frame.astype(float)
    samples.loc[:150, "dose"] = fill_value
    imputer = SimpleImputer(missing_values=0, strategy=strategy, fill_value=fill_value)
    model = make_pipeline(imputer, Ridge()).fit(samples, targets)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    outcomes = compare_all_forms(model, circuit, frame)
    assert outcomes["accepted"] >= 2
    if fill_value == 3 or strategy == "mean":
        assert outcomes["refused"] == 0


@pytest.mark.parametrize(
    "wrap",
    [
        lambda: CalibratedClassifierCV(CatBoostClassifier(**CATBOOST_OPTIONS), cv=2),
        lambda: OneVsRestClassifier(CatBoostClassifier(**CATBOOST_OPTIONS)),
        lambda: make_pipeline("passthrough", CatBoostClassifier(**CATBOOST_OPTIONS)),
        lambda: VotingRegressor([("trees", CatBoostRegressor(**CATBOOST_OPTIONS))]),
        lambda: TransformedTargetRegressor(CatBoostRegressor(**CATBOOST_OPTIONS)),
        lambda: CalibratedClassifierCV(make_pipeline("passthrough", LogisticRegression()), cv=2),
        lambda: make_pipeline(FeatureUnion([("a", "drop"), ("b", StandardScaler())]), Ridge()),
    ],
)
def test_wrapper_has_the_column_names_of_its_inner_model(wrap):
    frame, targets = draw_cohort(0)
    model = wrap().fit(frame, (targets > targets.median()).astype(int))
    for wrapped in (model, FrozenEstimator(model)):
        circuit = keylease.convert_sklearn(wrapped, "model", minimum=0, maximum=9)
        assert_agrees(circuit, frame[["grade", "dose"]], predict(model, frame))


def test_series_without_a_column_of_the_circuit_is_refused():
    age, weight = (
        keylease.Input(name, columns=[name], minimum=0, maximum=200) for name in ("age", "weight")
    )
    product = keylease.Circuit.from_outputs("product", age * weight)
    double = keylease.Circuit.from_outputs("double", 2 * age)
    assert_agrees(product, pd.Series({"weight": 3, "age": 40}), [120])
    assert_agrees(double, pd.Series([1, 2]), [2, 4])
    assert_agrees(double, {"age": pd.Series({"first": 1, "second": 2})}, [2, 4])
    for circuit, series in [
        (product, pd.Series({"age": 40})),
        (product, pd.Series([40, 50])),
        (double, pd.Series({"sodium": 140})),
        (double, pd.DataFrame({"years": [40], "sodium": [140]}).iloc[0]),
    ]:
        with pytest.raises(keylease.InvalidInputError, match="no column"):
            circuit.evaluate(series)


def test_key_that_names_an_input_and_one_of_its_columns_is_refused():
    dose = keylease.Input("dose", columns=["dose", "weight"], minimum=0, maximum=99)
    circuit = keylease.Circuit.from_outputs("total", dose.sum())
    assert_agrees(circuit, {"dose": [[5, 10]]}, [15])
    assert_agrees(circuit, {"dose": [5, 10], "weight": [1, 2]}, [6, 12])
    for numbers in ([5, 10], np.array([5, 10])):
        with pytest.raises(keylease.InvalidInputError, match="both an input and a column"):
            circuit.evaluate({"dose": numbers})


@pytest.mark.parametrize(
    ("model", "invert_link"),
    [
        (XGBRegressor(objective="survival:cox", **TREE_OPTIONS), np.log),
        (XGBRegressor(objective="reg:logistic", **TREE_OPTIONS), lambda p: np.log(p / (1 - p))),
        (PoissonRegressor(), np.log),
    ],
)
def test_logits_of_a_regressor_precede_its_link(model, invert_link):
    frame, targets = draw_cohort(0)
    model.fit(frame, 1 / (1 + np.exp(-targets)))
    circuit = keylease.convert_sklearn(model, "model", samples=frame, logits=True)
    assert list(circuit.evaluate(frame)) == ["logit"]
    assert_agrees(circuit, frame, invert_link(model.predict(frame)))
    voting = VotingRegressor([("a", model), ("b", Ridge())]).fit(frame, frame["grade"] / 6)
    with pytest.raises(keylease.InvalidCircuitError, match="logits=True, but"):
        keylease.convert_sklearn(voting, "model", samples=frame, logits=True)


def test_generated_records_keep_the_categories_of_the_samples():
    frame, targets = draw_cohort(0)
    levels = ["none", "mild", "moderate", "severe", "fatal"]
    frame["grade"] = pd.Categorical.from_codes(frame["grade"] - 1, levels, ordered=True)
    results = smf.ols("target ~ dose + grade", frame.assign(target=targets)).fit()
    circuit = keylease.convert_sklearn(results, "model", samples=frame)
    assert_agrees(circuit, frame, results.predict(frame))
    table = pl.DataFrame(frame.to_dict("list"))
    for samples in (
        table.cast({"grade": pl.Enum(levels)}),
        table.cast({"grade": pl.Categorical}),
        encode_dictionary(frame.astype({"grade": object})),
    ):
        model = XGBRegressor(enable_categorical=True, **TREE_OPTIONS).fit(samples, targets)
        circuit = keylease.convert_sklearn(model, "model", samples=samples)
        assert_agrees(circuit, samples, model.predict(samples))


def test_statsmodels_results_convert_without_their_data():
    frame, _ = draw_cohort(0)
    table = frame.assign(count=np.random.default_rng(0).poisson(frame["grade"] ** 2 % 7 + 1))

    def remove_data(model):
        results = model.fit()
        results.remove_data()
        return pickle.loads(pickle.dumps(results))

    for model in (
        smf.poisson("count ~ grade + dose", table),
        sm.NegativeBinomial(table["count"], frame),
        sm.OLS(table["count"].to_numpy(), frame.to_numpy()),
    ):
        results = remove_data(model)
        circuit = keylease.convert_sklearn(results, "model", samples=frame)
        assert_agrees(circuit, frame[["grade", "dose"]], results.predict(frame))
    results = remove_data(smf.glm("count ~ dose", table, offset=frame["grade"]))
    with pytest.raises(keylease.InvalidCircuitError, match="offset"):
        keylease.convert_sklearn(results, "model", samples=frame)


def test_text_marker_is_invalid_only_in_a_column_of_numbers():
    frame, targets = draw_cohort(0)
    frame["dose"] = np.array(["low", "high", "?"], object)[frame["dose"] % 3]
    imputer = SimpleImputer(missing_values="?", strategy="most_frequent")
    model = make_pipeline(imputer, OneHotEncoder(), Ridge()).fit(frame, targets)
    circuit = keylease.convert_sklearn(model, "model", samples=frame)
    assert_agrees(circuit, frame, model.predict(frame))
    with pytest.raises(keylease.InvalidInputError, match="grade"):
        circuit.evaluate({"dose": "low", "grade": "?"})
