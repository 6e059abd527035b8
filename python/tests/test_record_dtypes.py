"""Records and samples whose dtype or kind of missing value changes a model's answer."""

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from dtype_checks import remove_dtype_checks
from lightgbm import LGBMRegressor
from patients import NUMERIC_COLUMNS, SEVERITY, TRAINING
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingRegressor, RandomForestRegressor
from sklearn.feature_selection import VarianceThreshold
from sklearn.impute import SimpleImputer
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler
from xgboost import XGBRegressor

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

OPTIONS = {"n_estimators": 5, "max_depth": 3, "n_jobs": 1, "random_state": 0}
NUMBERS = TRAINING[NUMERIC_COLUMNS].astype(np.float64)
CONTAINERS = {
    "pandas": lambda frame: frame,
    "polars": pl.from_pandas,
    "arrow": pa.Table.from_pandas,
    "category": lambda frame: frame.astype("category"),
    "nullable": lambda frame: frame.convert_dtypes(convert_integer=False),
    "sparse": lambda frame: frame.astype(pd.SparseDtype(frame.dtypes.iloc[0])),
    "array": lambda frame: frame.to_numpy(),
    "rows": lambda frame: list(map(list, frame.to_numpy())),
    "columns": lambda frame: {name: list(frame[name].to_numpy()) for name in frame},
}


def assert_agrees(circuit, records, expected):
    (actual,) = circuit.evaluate(records).values()
    np.testing.assert_allclose(np.ravel(actual), expected, atol=2e-5)


def fit_scaled_trees():
    return make_pipeline(StandardScaler(), XGBRegressor(**OPTIONS)).fit(NUMBERS, SEVERITY)


@pytest.mark.parametrize("container", CONTAINERS)
@pytest.mark.parametrize(("dtype", "other_dtype"), [("float64", "float32"), ("float32", "float64")])
def test_scaler_before_trees_accepts_only_the_precision_of_the_samples(
    container, dtype, other_dtype
):
    model, samples = fit_scaled_trees(), NUMBERS.astype(dtype)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    records = CONTAINERS[container](samples)
    if dtype == "float32" and container in ("polars", "arrow", "category", "nullable", "rows"):
        # scikit-learn scales these in float64.
        with pytest.raises(keylease.InvalidInputError, match="common dtype float32 in"):
            circuit.evaluate(records)
    else:
        assert_agrees(circuit, records, model.predict(samples))
    with pytest.raises(keylease.InvalidInputError, match=f"dtype {other_dtype}"):
        circuit.evaluate(CONTAINERS[container](NUMBERS.astype(other_dtype)))


def test_circuit_for_float32_refuses_integers_and_python_numbers():
    samples = NUMBERS.astype(np.float32)
    circuit = keylease.convert_sklearn(fit_scaled_trees(), "model", samples=samples)
    for records in (samples.astype(np.int64), samples.to_numpy().tolist()):
        with pytest.raises(keylease.InvalidInputError, match="than on float32"):
            circuit.evaluate(records)


def test_trees_without_a_scaler_accept_both_precisions():
    model = XGBRegressor(**OPTIONS).fit(NUMBERS, SEVERITY)
    circuit = keylease.convert_sklearn(model, "model", samples=NUMBERS.astype(np.float32))
    assert_agrees(circuit, NUMBERS, model.predict(NUMBERS))


def make_measurements():
    generator = np.random.default_rng(0)
    frame = pd.DataFrame(generator.normal(28, 9, (2000, 2)).round(1), columns=["bmi", "urea"])
    frame["age"] = generator.integers(18, 90, len(frame))
    return frame, np.sin(frame.bmi) + np.sin(frame.urea)


@pytest.mark.parametrize(
    "model",
    [
        HistGradientBoostingRegressor(max_iter=20, max_depth=3),
        LGBMRegressor(**OPTIONS | {"n_estimators": 20}),
    ],
)
def test_trees_that_compare_doubles_round_the_decimals_of_float32_samples(model):
    frame, target = make_measurements()
    samples = frame.astype(np.float32)
    circuit = keylease.convert_sklearn(
        model.fit(samples[:300], target[:300]), "model", samples=samples
    )
    with pytest.raises(keylease.InvalidInputError, match="or pass float32"):
        circuit.evaluate(frame)
    assert_agrees(circuit, samples.to_dict("records"), model.predict(samples))
    assert_agrees(remove_dtype_checks(circuit), frame, model.predict(samples))


@pytest.mark.parametrize(
    ("dtypes", "other_dtypes"),
    [
        (("float32", "int8"), ("float32", "int64")),
        (("float32", "int64"), ("float32", "int8")),
        (("float32", "float32"), ("float32", "float64")),
        (("int16", "int16"), ("int16", "float32")),
        (("float32", "float32"), ("float16", "float16")),
    ],
)
def test_scaler_before_trees_accepts_only_the_common_dtype_of_the_samples(dtypes, other_dtypes):
    frame, target = make_measurements()
    # No tree reads this column, but its dtype decides that of the scaler.
    frame["age"] = 50
    samples, records = (
        frame.astype(dtype).astype({"age": age_dtype})
        for dtype, age_dtype in (dtypes, other_dtypes)
    )
    model = make_pipeline(StandardScaler(), XGBRegressor(**OPTIONS)).fit(samples, target)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))
    with pytest.raises(keylease.InvalidInputError, match="common dtype"):
        circuit.evaluate(records)


def test_imputed_value_at_a_threshold_needs_the_precision_of_the_samples():
    samples = pd.DataFrame({"dose": [0.0, 0.2, np.nan] * 30})
    trees = HistGradientBoostingRegressor(max_iter=2).fit([[0.0], [0.2]] * 30, [0, 1] * 30)
    imputer = SimpleImputer(strategy="constant", fill_value=0.1).fit(samples)
    model, records = make_pipeline(imputer, trees), samples.astype(np.float32)
    assert model.predict(records)[2] != model.predict(samples)[2]
    with pytest.raises(keylease.InvalidInputError, match="has dtype float32"):
        keylease.convert_sklearn(model, "model", samples=samples).evaluate(records)


def test_imputed_value_between_thresholds_allows_both_precisions():
    samples = NUMBERS.mask(NUMBERS.gt(NUMBERS.quantile(0.9)))
    model = make_pipeline(SimpleImputer(), XGBRegressor(**OPTIONS)).fit(samples, SEVERITY)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    records = samples.astype(np.float32)
    assert_agrees(circuit, records, model.predict(records))


@pytest.mark.parametrize("container", ["polars", "arrow"])
def test_samples_may_have_a_null_among_narrow_integers(container):
    frame, target = make_measurements()
    frame.iloc[0, 0] = np.nan
    samples = CONTAINERS[container](frame.round().astype("Int16"))
    model = make_pipeline(StandardScaler(), XGBRegressor(**OPTIONS)).fit(samples, target)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))


@pytest.mark.parametrize("container", ["pandas", "polars", "arrow", "category", "nullable"])
def test_samples_without_a_dropped_column_keep_their_container(container):
    frame, target = make_measurements()
    records = CONTAINERS[container](frame.astype(np.float32))
    samples = CONTAINERS[container](frame[["age", "bmi"]].astype(np.float32))
    scaler = make_column_transformer((StandardScaler(), ["bmi", "age"]))
    model = make_pipeline(scaler, XGBRegressor(**OPTIONS)).fit(records, target)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, records, model.predict(records))


@pytest.mark.parametrize("container", [pd.DataFrame, dict])
def test_nullable_samples_with_missing_values_may_omit_a_dropped_column(container):
    frame, target = make_measurements()
    frame.loc[::7, "bmi"] = np.nan
    records = frame.astype("Float32")
    scaler = make_column_transformer((StandardScaler(), ["bmi", "age"]))
    model = make_pipeline(scaler, XGBRegressor(**OPTIONS)).fit(records, target)
    circuit = keylease.convert_sklearn(model, "model", samples=container(records[["age", "bmi"]]))
    assert_agrees(circuit, records, model.predict(records))


def test_trees_for_float16_refuse_float32():
    frame, target = make_measurements()
    samples = frame.astype(np.float16)
    model = XGBRegressor(**OPTIONS).fit(samples, target)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))
    with pytest.raises(keylease.InvalidInputError, match="than on float16"):
        circuit.evaluate(frame.astype(np.float32))


def test_float32_imputer_without_samples_accepts_its_narrow_integers():
    frame, target = make_measurements()
    records = frame.astype(np.float32).astype({"age": np.int8})
    model = make_pipeline(SimpleImputer(), LGBMRegressor(**OPTIONS))
    model.fit(records, target + frame.age / 10)
    assert_agrees(keylease.convert_sklearn(model, "model"), records, model.predict(records))


def test_column_that_a_selector_removes_decides_the_common_dtype():
    frame, target = make_measurements()
    samples = frame.astype(np.float32).assign(age=np.int8(50))
    model = make_pipeline(VarianceThreshold(), StandardScaler(), XGBRegressor(**OPTIONS))
    circuit = keylease.convert_sklearn(model.fit(samples, target), "model", samples=samples)
    with pytest.raises(keylease.InvalidInputError, match="common dtype"):
        circuit.evaluate(samples.astype({"age": np.int64}))


@pytest.mark.parametrize("container", ["nullable", "arrow", "category"])
def test_float32_samples_of_polars_refuse_other_containers(container):
    frame = NUMBERS.astype(np.float32)
    samples = pl.from_pandas(frame)
    model = make_pipeline(VarianceThreshold(), StandardScaler(), XGBRegressor(**OPTIONS))
    circuit = keylease.convert_sklearn(model.fit(samples, SEVERITY), "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))
    with pytest.raises(keylease.InvalidInputError, match="than on float32 in Polars"):
        circuit.evaluate(CONTAINERS[container](frame))


def test_encoder_of_float32_categories_refuses_their_doubles():
    records = pd.DataFrame({"dose": [0.1, 0.3] * 10})
    samples = records.astype(np.float32)
    model = make_pipeline(OneHotEncoder(handle_unknown="ignore"), Ridge())
    circuit = keylease.convert_sklearn(model.fit(samples, [0, 1] * 10), "model", samples=samples)
    with pytest.raises(keylease.InvalidInputError, match="or pass float32"):
        circuit.evaluate(records)


@pytest.mark.parametrize("category", ["current", None])
def test_pandas_missing_value_is_refused_where_the_encoder_reads_it_as_unknown(category):
    samples = pd.DataFrame({"smoking": ["never", "former", np.nan, category] * 10}, dtype=object)
    model = make_pipeline(OneHotEncoder(handle_unknown="ignore"), Ridge())
    model.fit(samples, np.arange(len(samples)) % 4)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))
    with pytest.raises(keylease.InvalidInputError, match="NaN for a missing value"):
        circuit.evaluate(samples.convert_dtypes())


@pytest.mark.parametrize("has_selector", [False, True])
def test_forest_converts_with_nullable_samples(has_selector):
    samples = NUMBERS.convert_dtypes()
    samples.iloc[::20, 0] = pd.NA
    selector = make_column_transformer(("passthrough", NUMERIC_COLUMNS))
    selector.set_output(transform="pandas")
    model = make_pipeline(*[selector] * has_selector, RandomForestRegressor(**OPTIONS))
    circuit = keylease.convert_sklearn(model.fit(samples, SEVERITY), "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))


@pytest.mark.parametrize("model_class", [XGBRegressor, LGBMRegressor])
@pytest.mark.parametrize("dtype", [float, bool])
def test_boosted_trees_convert_with_sparse_columns(model_class, dtype):
    dummies = pd.get_dummies(TRAINING["ward"], sparse=True, dtype=dtype)
    samples = pd.concat([NUMBERS, dummies], axis=1)
    model = model_class(**OPTIONS).fit(samples, SEVERITY + 5 * dummies.iloc[:, 0].to_numpy())
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))
