"""Models whose answers depend on a dtype, a container, a kind of missing value or an option."""

import json

import numpy as np
import pandas as pd
import polars as pl
import pytest
from dtype_checks import remove_dtype_checks
from lightgbm import LGBMClassifier, LGBMRegressor
from patients import HELD_OUT, NUMERIC_COLUMNS, SEVERITY, TARGETS, TRAINING
from scipy.sparse import csr_matrix
from sklearn import preprocessing
from sklearn.compose import make_column_transformer
from sklearn.ensemble import RandomForestRegressor, VotingRegressor
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.model_selection import GridSearchCV
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import Pipeline, make_pipeline
from sklearn.preprocessing import OneHotEncoder, OrdinalEncoder, StandardScaler
from xgboost import XGBClassifier, XGBRegressor

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

OPTIONS = {"n_estimators": 8, "max_depth": 3, "n_jobs": 1, "verbosity": 0, "random_state": 0}
NUMBERS = TRAINING[NUMERIC_COLUMNS]
IS_MISSING = np.random.default_rng(0).random(len(TRAINING)) < 0.2


def predict(model, records):
    if hasattr(model, "predict_proba"):
        probabilities = model.predict_proba(records)
        return probabilities[:, 1] if probabilities.shape[1] == 2 else probabilities
    return model.predict(records)


def assert_agrees(circuit, records, expected):
    (actual,) = circuit.evaluate(records).values()
    np.testing.assert_allclose(actual, np.reshape(expected, actual.shape), atol=2e-5)


def assert_converts(model, samples, targets=SEVERITY):
    circuit = keylease.convert_sklearn(model.fit(samples, targets), "model", samples=samples)
    assert_agrees(circuit, samples, predict(model, samples))
    return circuit


def make_ward_model(*steps):
    preparation = make_column_transformer(
        (make_pipeline(*steps), ["ward"]), ("passthrough", ["age"])
    )
    return make_pipeline(preparation, Ridge())


def make_wards(cells):
    return pd.DataFrame(
        {"ward": pd.Series(cells, dtype=object), "age": TRAINING["age"][: len(cells)]}
    )


@pytest.mark.parametrize("scaler", ["passthrough", StandardScaler(with_mean=False)], ids=str)
def test_xgboost_reads_the_zeros_of_a_sparse_step_as_missing(scaler):
    patients = TRAINING.assign(site=np.arange(len(TRAINING)) % 30, excess=TRAINING["stage"] - 20)
    preparation = make_column_transformer(
        (OneHotEncoder(), ["ward", "site"]), ("passthrough", ["smoker", "excess", "age"])
    )
    model = make_pipeline(preparation, scaler, XGBClassifier(**OPTIONS))
    assert_converts(model, patients, TARGETS[2])
    assert preparation.sparse_output_


def test_sparse_samples_make_zeros_missing_to_xgboost():
    samples = csr_matrix(np.random.default_rng(0).integers(-1, 2, (300, 5)).astype(float))
    model = XGBRegressor(**OPTIONS).fit(samples, samples @ np.arange(5))
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples.toarray(), model.predict(samples))
    samples.data[0] = 0
    with pytest.raises(keylease.InvalidCircuitError, match=r"XGBRegressor.*stores zeros"):
        keylease.convert_sklearn(model, "model", samples=samples)


def draw_matrix(kind):
    generator = np.random.default_rng(0)
    shape = (300, 5)
    return {
        "signs": generator.integers(-1, 2, shape),
        "indicators": generator.integers(0, 2, shape),
        "counts": generator.poisson(1, shape),
        "doses": generator.random(shape) * (generator.random(shape) < 0.4),
    }[kind].astype(float)


@pytest.mark.parametrize("tree_method", ["hist", "approx", "exact"])
@pytest.mark.parametrize("kind", ["signs", "indicators", "counts", "doses"])
def test_xgboost_that_was_fitted_on_a_sparse_matrix_requires_samples(kind, tree_method):
    samples = csr_matrix(draw_matrix(kind))
    model = XGBRegressor(tree_method=tree_method, **OPTIONS)
    model.fit(samples, (samples != 0) @ np.arange(5))
    with pytest.raises(keylease.InvalidCircuitError, match="XGBRegressor without samples"):
        keylease.convert_sklearn(model, "model", minimum=-1, maximum=9)


def test_sparse_matrix_that_passes_through_a_pipeline_to_xgboost_requires_samples():
    samples = csr_matrix(draw_matrix("signs"))
    model = make_pipeline(preprocessing.MaxAbsScaler(), XGBClassifier(**OPTIONS))
    model.fit(samples, samples @ np.arange(5) > 0)
    with pytest.raises(keylease.InvalidCircuitError, match="XGBClassifier without samples"):
        keylease.convert_sklearn(model, "model")


def assert_converts_without_samples(model, records, targets):
    circuit = keylease.convert_sklearn(model.fit(records, targets), "model")
    dense_records = records.toarray() if isinstance(records, csr_matrix) else records
    assert_agrees(circuit, dense_records, model.predict(records))


@pytest.mark.parametrize("tree_method", ["hist", "exact"])
@pytest.mark.parametrize("container", [np.array, csr_matrix])
@pytest.mark.parametrize("change", ["none", "reloaded", "named", "typed"])
def test_xgboost_of_a_matrix_converts_only_with_samples(change, container, tree_method, tmp_path):
    records = draw_matrix("signs")
    samples = container(records)
    model = XGBRegressor(tree_method=tree_method, **OPTIONS).fit(samples, records @ np.arange(5))
    expected = model.predict(samples)
    if change == "reloaded":
        model.save_model(tmp_path / "model.json")
        model = XGBRegressor(n_jobs=1)
        model.load_model(tmp_path / "model.json")
    if change in ("named", "typed"):
        model.get_booster().feature_names = list("abcde")
    if change == "typed":
        model.get_booster().feature_types = ["q"] * 5
    with pytest.raises(keylease.InvalidCircuitError, match="XGBRegressor without samples"):
        keylease.convert_sklearn(model, "model")
    assert_agrees(keylease.convert_sklearn(model, "model", samples=samples), records, expected)


def test_frame_of_sparse_columns_that_reaches_xgboost_as_a_matrix_requires_samples():
    records = pd.DataFrame(draw_matrix("signs"), columns=list("abcde"))
    samples = records.astype(pd.SparseDtype(float, 0))
    model = make_pipeline(preprocessing.MaxAbsScaler(), XGBRegressor(**OPTIONS))
    model.fit(samples, records @ np.arange(5))
    with pytest.raises(keylease.InvalidCircuitError, match="XGBRegressor without samples"):
        keylease.convert_sklearn(model, "model")
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, records, model.predict(samples))


def test_frame_of_sparse_columns_behind_a_selection_by_name_requires_samples():
    records = pd.DataFrame(draw_matrix("signs"), columns=list("abcde"))
    samples = records.astype(pd.SparseDtype(float, 0))
    selector = make_column_transformer(("passthrough", list("bcd"))).set_output(transform="pandas")
    model = make_pipeline(selector, preprocessing.MaxAbsScaler(), XGBRegressor(**OPTIONS))
    model.fit(samples, records @ np.arange(5))
    with pytest.raises(keylease.InvalidCircuitError, match="XGBRegressor without samples"):
        keylease.convert_sklearn(model, "model")
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, records, model.predict(samples))


def test_sparse_columns_beside_the_dense_ones_of_another_member_requires_samples():
    records = pd.DataFrame(draw_matrix("signs"), columns=list("abcde"))
    samples = records.astype(dict.fromkeys("bcd", pd.SparseDtype(float, 0)))
    selector = make_column_transformer(("passthrough", list("bcd"))).set_output(transform="pandas")
    trees = make_pipeline(selector, preprocessing.MaxAbsScaler(), XGBRegressor(**OPTIONS))
    linear = make_pipeline(make_column_transformer((StandardScaler(), ["a"])), Ridge())
    model = VotingRegressor([("trees", trees), ("linear", linear)])
    model.fit(samples, records @ np.arange(5))
    with pytest.raises(keylease.InvalidCircuitError, match="XGBRegressor without samples"):
        keylease.convert_sklearn(model, "model", minimum=-9, maximum=9)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, records, model.predict(samples))


@pytest.mark.parametrize("evidence", ["frame", "dense_step", "dense_output"])
def test_xgboost_with_missing_values_converts_without_samples_if_they_were_dense(evidence):
    records = draw_matrix("counts")
    targets = records @ np.arange(5)
    records[records == 1] = np.nan
    steps = {
        "dense_step": [StandardScaler()],
        "dense_output": [make_column_transformer(("passthrough", [2, 3, 4]), sparse_threshold=0)],
    }.get(evidence, [])
    if evidence == "frame":
        records = pd.DataFrame(records, columns=list("abcde"))
    model = make_pipeline(*steps, XGBRegressor(**OPTIONS))
    assert_converts_without_samples(model, records, targets)


def test_sparse_xgboost_converts_without_samples_if_zeros_follow_missing_values():
    records = csr_matrix(draw_matrix("counts"))
    assert_converts_without_samples(XGBRegressor(**OPTIONS), records, records[:, 4].toarray() > 1)


@pytest.mark.parametrize("kind", ["signs", "indicators", "counts", "doses"])
def test_lightgbm_that_was_fitted_on_a_sparse_matrix_converts_without_samples(kind):
    records = csr_matrix(draw_matrix(kind))
    assert_converts_without_samples(LGBMRegressor(**OPTIONS), records, records @ np.arange(5))


def test_sparse_xgboost_with_the_trees_of_a_dense_one_requires_samples():
    records = draw_matrix("counts")[:, :1]
    model = XGBRegressor(**OPTIONS)
    # Zeros have the target of the highest values, so each split sends them right.
    model.fit(csr_matrix(records), (records == 1) * 1.0)
    with pytest.raises(keylease.InvalidCircuitError, match="XGBRegressor without samples"):
        keylease.convert_sklearn(model, "model")


@pytest.mark.parametrize("name", ["StandardScaler", "MinMaxScaler", "MaxAbsScaler", "RobustScaler"])
@pytest.mark.parametrize("training_dtype", [np.float32, np.float64])
def test_scaler_before_trees_computes_in_the_dtype_of_the_samples(name, training_dtype):
    model = make_pipeline(getattr(preprocessing, name)(), XGBRegressor(**OPTIONS))
    model.fit(NUMBERS.astype(training_dtype), SEVERITY)
    samples = NUMBERS.astype(np.float32)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, samples, model.predict(samples))
    # A CSV file of the samples has these decimals, and no dtype to check.
    assert_agrees(remove_dtype_checks(circuit), NUMBERS, model.predict(samples))


def test_float32_training_is_recognized_without_samples():
    records = NUMBERS.astype(np.float32)
    model = make_pipeline(preprocessing.MinMaxScaler(), XGBRegressor(**OPTIONS))
    circuit = keylease.convert_sklearn(model.fit(records, SEVERITY), "model")
    assert_agrees(circuit, records, model.predict(records))


@pytest.mark.parametrize(
    "step",
    [
        StandardScaler(),
        make_column_transformer((SimpleImputer(missing_values=99.9), NUMERIC_COLUMNS)),
    ],
    ids=["scaler", "imputer"],
)
@pytest.mark.parametrize("samples", [None, NUMBERS], ids=["no_samples", "float64_samples"])
def test_circuit_for_float64_refuses_float32_where_the_model_differs(step, samples):
    model = make_pipeline(step, XGBRegressor(**OPTIONS)).fit(NUMBERS, SEVERITY)
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert_agrees(circuit, NUMBERS, model.predict(NUMBERS))
    records = NUMBERS.astype(np.float32)
    for container in (records, records.to_numpy(), records.iloc[0], list(records.to_numpy())):
        with pytest.raises(keylease.InvalidInputError, match="has dtype float32"):
            circuit.evaluate(container)


@pytest.mark.parametrize("strategy", ["most_frequent", "constant", None])
@pytest.mark.parametrize("container", ["pandas", "polars", "mixed", "boolean", "mostly_null"])
def test_none_is_a_category_if_the_model_has_learned_it(strategy, container):
    cells = TRAINING["ward"] == "ICU" if container == "boolean" else TRAINING["ward"]
    cells = np.where((container == "mostly_null") != IS_MISSING, None, cells.astype(object))
    if container == "mixed":
        cells[::7] = np.nan
    samples = make_wards(cells)
    if container == "polars":
        samples = pl.DataFrame(samples.to_dict("list"))
    fill_value = False if container == "boolean" else "absent"
    imputer = SimpleImputer(strategy=strategy, fill_value=fill_value, add_indicator=True)
    model = make_ward_model(imputer if strategy else "passthrough", OneHotEncoder())
    assert_converts(model, samples, SEVERITY + 3 * IS_MISSING)


def test_cell_that_the_model_reads_as_unknown_is_not_imputed():
    model = make_ward_model(
        SimpleImputer(strategy="most_frequent"), OneHotEncoder(handle_unknown="ignore")
    )
    circuit = assert_converts(model, make_wards(np.where(IS_MISSING, np.nan, TRAINING["ward"])))
    records = make_wards([np.nan, "new", "ICU"])
    assert_agrees(circuit, records, model.predict(records))
    for cell in (None, "NA", "", "ICU "):
        with pytest.raises(keylease.InvalidInputError, match='column "ward"'):
            circuit.evaluate(make_wards([cell]))


def test_float32_categories_and_markers_match_their_decimals():
    doses = TRAINING["stage"] / 100
    patients = pd.DataFrame({"dose": doses, "age": TRAINING["age"].mask(IS_MISSING, 99.9)})
    preparation = make_column_transformer(
        (OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=9), ["dose"]),
        (SimpleImputer(missing_values=99.9, add_indicator=True), ["age"]),
    )
    model = make_pipeline(preparation, Ridge())
    circuit = assert_converts(model, patients.astype(np.float32))
    assert_agrees(
        remove_dtype_checks(circuit), patients, model.predict(patients.astype(np.float32))
    )


def test_text_may_mark_a_missing_value():
    imputer = SimpleImputer(missing_values="?", strategy="most_frequent", add_indicator=True)
    samples = make_wards(np.where(IS_MISSING, "?", TRAINING["ward"]))
    assert_converts(make_ward_model(imputer, OneHotEncoder()), samples)


def test_search_may_select_passthrough_as_its_first_step():
    pipeline = Pipeline([("scaler", StandardScaler()), ("model", Ridge())])
    assert_converts(GridSearchCV(pipeline, {"scaler": ["passthrough"]}, cv=2), NUMBERS)


def test_lightgbm_splits_at_zero():
    samples = pd.DataFrame({"excess": SEVERITY.round()})
    model = LGBMRegressor(**OPTIONS)
    circuit = assert_converts(model, samples)
    limit = float(np.float32(1e-35))
    records = pd.DataFrame({"excess": np.outer([-1, 1], [0, limit, 2 * limit]).ravel()})
    assert_agrees(circuit, records, model.predict(records))


@pytest.mark.parametrize("container", [np.asarray, pd.DataFrame])
def test_lightgbm_rounds_an_array_of_integers(container):
    dates = 20240100 + np.random.default_rng(0).integers(1, 29, (300, 1))
    assert_converts(LGBMRegressor(**OPTIONS), container(dates), dates[:, 0] > 20240114)
    with pytest.raises(keylease.InvalidCircuitError, match="pass samples"):
        keylease.convert_sklearn(LGBMRegressor(**OPTIONS).fit(dates, dates[:, 0] % 7), "model")


@pytest.mark.parametrize(
    ("model", "targets"),
    [
        (XGBRegressor(objective="reg:logistic", **OPTIONS), TARGETS[2]),
        (XGBRegressor(objective="survival:cox", **OPTIONS), TARGETS[0]),
        (XGBClassifier(objective="multi:softmax", **OPTIONS), TARGETS[3]),
        (LGBMClassifier(sigmoid=0.7, **OPTIONS), TARGETS[2]),
        (LGBMRegressor(objective="cross_entropy", **OPTIONS), TARGETS[2]),
        (LGBMRegressor(objective="tweedie", **OPTIONS), TARGETS[0]),
    ],
    ids=lambda value: getattr(value, "objective", ""),
)
def test_boosting_objective_has_its_link(model, targets):
    assert_converts(model, NUMBERS, targets)


@pytest.mark.parametrize(
    ("model", "targets", "message"),
    [
        (LGBMRegressor(linear_tree=True, learning_rate=1e-6), SEVERITY, "linear_tree"),
        (LGBMRegressor(reg_sqrt=True), SEVERITY, "sqrt"),
        (LGBMRegressor(objective="cross_entropy_lambda"), TARGETS[2], "cross_entropy_lambda"),
        (LGBMClassifier(objective="multiclassova"), TARGETS[3], "multiclassova"),
        (LGBMClassifier(pred_early_stop=True), TARGETS[2], "pred_early_stop"),
        (XGBClassifier(objective="binary:hinge"), TARGETS[2], "binary:hinge"),
        (XGBClassifier(objective="binary:logitraw"), TARGETS[2], "binary:logitraw"),
        (XGBClassifier(multi_strategy="multi_output_tree"), TARGETS[3], "multi_output_tree"),
        (XGBClassifier(), np.column_stack([TARGETS[2], IS_MISSING]), "several labels"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unsupported_boosting_option_is_refused_by_name(model, targets, message):
    model.set_params(**OPTIONS).fit(NUMBERS, targets)
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.convert_sklearn(model, "model", samples=NUMBERS)


def test_unsupported_scikit_learn_option_is_refused_by_name():
    model = preprocessing.FunctionTransformer(np.sqrt, kw_args={"dtype": np.float32}).fit(NUMBERS)
    with pytest.raises(keylease.InvalidCircuitError, match="FunctionTransformer with kw_args"):
        keylease.convert_sklearn(model, "model", samples=NUMBERS)


def test_forest_behind_an_encoder_refuses_missing_values_that_its_samples_lack():
    preparation = make_column_transformer((OneHotEncoder(), ["ward"]), ("passthrough", ["age"]))
    model = make_pipeline(preparation, RandomForestRegressor(3, max_depth=3, random_state=0))
    circuit = assert_converts(model, TRAINING)
    with pytest.raises(keylease.InvalidInputError, match="missing"):
        circuit.evaluate(HELD_OUT.assign(age=np.nan))


def test_circuit_is_compared_with_the_model_on_the_samples():
    model = Ridge().fit(NUMBERS, SEVERITY)
    original, glucose = model.predict, NUMBERS["glucose"].iloc[-1]
    model.predict = lambda records: original(records) + (records["glucose"] == glucose)
    with pytest.raises(
        keylease.InvalidCircuitError, match="differs from the model by 1 on samples"
    ):
        keylease.convert_sklearn(model, "model", samples=NUMBERS)


def test_conversion_error_of_logits_is_measured_on_logits():
    model = make_pipeline(StandardScaler(), MLPClassifier((3,), max_iter=3, random_state=0))
    network = model.fit(NUMBERS, TARGETS[2])[-1]
    network.intercepts_[-1] -= 15
    original = network.predict_proba
    network.predict_proba = lambda records: original(records) * [1, 1.1]
    with pytest.raises(keylease.InvalidCircuitError, match=r"differs from the model by 0\.095"):
        keylease.convert_sklearn(model, "model", samples=NUMBERS, logits=True)


@pytest.mark.parametrize(
    "samples",
    [
        TRAINING[["age"]],
        TRAINING.assign(ward=TRAINING["ward"].mask(IS_MISSING, "unknown to the encoder")),
        TRAINING.iloc[:, ::-1].rename(columns=str.upper),
        TRAINING.to_dict("records"),
        TRAINING.to_numpy(),
    ],
    ids=["ranges_only", "invalid_records", "other_names", "dictionaries", "array"],
)
def test_samples_need_not_be_a_valid_argument_of_the_model(samples):
    preparation = make_column_transformer((OneHotEncoder(), ["ward"]), (StandardScaler(), ["age"]))
    model = make_pipeline(preparation, LogisticRegression()).fit(TRAINING, TARGETS[2])
    circuit = keylease.convert_sklearn(model, "model", samples=samples)
    assert json.loads(circuit.json_text)["inputs"][0]["columns"] == ["age", "ward"]
    assert_agrees(circuit, HELD_OUT, predict(model, HELD_OUT))
