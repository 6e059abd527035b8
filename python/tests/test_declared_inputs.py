"""A circuit enforces the ranges, names, shapes and types that its caller or its model declared."""

import json

import numpy as np
import onnxruntime
import pandas as pd
import polars as pl
import pytest
from lightgbm import LGBMRegressor
from onnx import TensorProto, helper, numpy_helper
from patients import NUMERIC_COLUMNS, SEVERITY, TRAINING
from sklearn.base import clone
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingRegressor
from sklearn.feature_selection import SelectKBest, f_regression
from sklearn.impute import SimpleImputer
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from sklearn.tree import DecisionTreeRegressor
from xgboost import XGBRegressor

import keylease
from keylease._records import convert_inputs

pytestmark = pytest.mark.filterwarnings("ignore:X (has|does not have valid) feature names")

NUMBERS = TRAINING[NUMERIC_COLUMNS]
STUMP = DecisionTreeRegressor(max_depth=1)
MODELS = [
    Ridge(),
    STUMP,
    HistGradientBoostingRegressor(max_iter=2),
    XGBRegressor(n_estimators=2, max_depth=2, n_jobs=1),
    LGBMRegressor(n_estimators=2, n_jobs=1, verbosity=-1),
    make_pipeline(SimpleImputer(strategy="constant", fill_value=999), Ridge()),
    make_pipeline(SelectKBest(f_regression, k=1), Ridge()),
]
parametrize_models = pytest.mark.parametrize("model", MODELS, ids=lambda model: str(model)[:32])


def list_invalid_rows(circuit, records):
    converted = convert_inputs(records, circuit._parsed.inputs, "skip", requires_valid_record=False)
    return list(converted.skipped)


def make_onnx_model(shape, element_type=TensorProto.FLOAT):
    weights = np.linspace(-1, 1, np.prod(shape), dtype=np.float32).reshape(-1, 1)
    graph = helper.make_graph(
        [
            helper.make_node("Cast", ["x"], ["numbers"], to=TensorProto.FLOAT),
            helper.make_node("Flatten", ["numbers"], ["vector"]),
            helper.make_node("MatMul", ["vector", "weights"], ["y"]),
        ],
        "model",
        [helper.make_tensor_value_info("x", element_type, ["n", *shape])],
        [helper.make_tensor_value_info("y", TensorProto.FLOAT, ["n", 1])],
        [numpy_helper.from_array(weights, "weights")],
    )
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 19)], ir_version=9)


@parametrize_models
def test_a_given_range_is_enforced_in_every_column(model):
    fitted = clone(model).fit(NUMBERS, SEVERITY)
    circuit = keylease.convert_sklearn(fitted, "m", minimum=0, maximum=250)
    assert list_invalid_rows(circuit, NUMBERS) == []
    for column in NUMERIC_COLUMNS:
        records = NUMBERS.head(4).assign(**{column: [0, 250, -0.5, 250.5]})
        assert list_invalid_rows(circuit, records) == [2, 3], column


def test_a_range_by_name_may_omit_the_features_of_trees_but_not_misspell_them():
    model = clone(STUMP).fit(NUMBERS, SEVERITY)
    circuit = keylease.convert_sklearn(model, "m", minimum={"age": 18}, maximum={"smoker": 1})
    records = NUMBERS.head(3).assign(age=[1e6, 17, 18], smoker=[-5, 0, 2], glucose=-1e6)
    assert list_invalid_rows(circuit, records) == [1, 2]
    with pytest.raises(keylease.InvalidCircuitError, match="'ages', which is no column"):
        keylease.convert_sklearn(model, "m", minimum={"ages": 18}, maximum={"age": 120})


def test_a_range_admits_the_models_markers_and_categories():
    preparation = make_column_transformer(
        (SimpleImputer(missing_values=-999), ["age"]),
        (OneHotEncoder(handle_unknown="ignore"), ["stage", "ward"]),
    )
    model = make_pipeline(preparation, DecisionTreeRegressor(max_depth=4)).fit(TRAINING, SEVERITY)
    circuit = keylease.convert_sklearn(model, "m", minimum=15, maximum=120)
    records = TRAINING.head(5).assign(age=[-999, 50, 50, -998, 50], stage=[20, 10, 99, 20, 121])
    assert list_invalid_rows(circuit, records) == [3, 4]


@parametrize_models
@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_a_missing_integer_is_never_a_number(model, dtype):
    fitted = clone(model).fit(NUMBERS, SEVERITY)
    circuit = keylease.convert_sklearn(fitted, "m", samples=NUMBERS)
    records = pd.DataFrame(np.iinfo(dtype).min, [0], NUMERIC_COLUMNS, dtype)
    assert list_invalid_rows(circuit, records) == [0]
    with pytest.raises(keylease.InputOutOfRangeError, match="integer NA of R"):
        circuit.evaluate(records)


def test_a_missing_integer_sets_no_range():
    with pytest.raises(keylease.InvalidCircuitError, match="-2147483648, which is no number"):
        keylease.Input.from_samples("x", np.array([[50], [-(2**31)]], np.int32))


@parametrize_models
@pytest.mark.parametrize(
    "convert_samples", [pd.DataFrame, pl.from_pandas], ids=["pandas", "Polars"]
)
def test_the_names_of_samples_are_matched_for_a_model_of_an_array(model, convert_samples):
    fitted = clone(model).fit(NUMBERS.to_numpy(), SEVERITY)
    circuit = keylease.convert_sklearn(fitted, "m", samples=convert_samples(NUMBERS))
    expected = fitted.predict(NUMBERS.to_numpy())
    for records in (NUMBERS.iloc[:, ::-1], NUMBERS.to_numpy()):
        np.testing.assert_allclose(
            circuit.evaluate(records)["prediction"][:, 0], expected, atol=1e-5
        )
    with pytest.raises(keylease.InvalidInputError, match="age"):
        circuit.evaluate(NUMBERS.rename(columns={"age": "years"}))


def test_an_array_keeps_the_columns_that_its_model_drops():
    model = make_pipeline(make_column_transformer(("passthrough", [2, 0])), Ridge())
    model.fit(NUMBERS.to_numpy(), SEVERITY)
    circuit = keylease.convert_sklearn(model, "m", samples=NUMBERS)
    for records in (NUMBERS.iloc[:, ::-1], NUMBERS.to_numpy()):
        np.testing.assert_allclose(
            circuit.evaluate(records)["prediction"][:, 0], model.predict(NUMBERS.to_numpy())
        )


def test_labels_that_are_not_all_texts_are_names_too():
    samples = NUMBERS.set_axis([("lab", "a"), ("lab", "b"), "c", 7], axis=1)
    circuit = keylease.Circuit.from_outputs("c", keylease.Input.from_samples("x", samples))
    np.testing.assert_array_equal(circuit.evaluate(samples.iloc[:, ::-1])["output"], samples)


def test_records_are_flat_or_have_the_models_shape():
    model = make_onnx_model([3, 4])
    records = np.random.default_rng(0).uniform(-1, 1, (5, 3, 4)).astype(np.float32)
    expected = onnxruntime.InferenceSession(model.SerializeToString()).run(None, {"x": records})[0]
    circuit = keylease.convert_onnx(model, "m", samples=records)
    for valid in (records, records.tolist(), records.reshape(5, 12), records[:, np.newaxis]):
        np.testing.assert_allclose(circuit.evaluate(valid)["y"], expected, atol=1e-5)
    for invalid in (records.transpose(0, 2, 1), records.reshape(5, 2, 6), records[0]):
        with pytest.raises(keylease.InvalidInputError, match="has shape"):
            circuit.evaluate(invalid)
    with pytest.raises(keylease.InvalidInputError, match=r"expected \(record_count, 3, 4\) or"):
        keylease.convert_onnx(model, "m", samples=records.transpose(0, 2, 1))


def test_an_input_without_a_shape_takes_only_flat_records():
    records = np.arange(12.0).reshape(2, 2, 3)
    flat, shaped = (
        keylease.Circuit.from_outputs("c", keylease.Input("x", minimum=0, maximum=20, **options))
        for options in ({"length": 6}, {"shape": (2, 3)})
    )
    assert shaped.evaluate(records)["output"].tolist() == records.reshape(2, 6).tolist()
    with pytest.raises(keylease.InvalidInputError, match=r"expected \(record_count, 6\)"):
        flat.evaluate(records)
    document = json.loads(shaped.json_text)
    document["inputs"][0]["shape"] = [2, 2]
    with pytest.raises(keylease.InvalidCircuitError, match="a record has 6 values"):
        keylease.Circuit(json.dumps(document))


def test_nested_lists_may_have_a_shape_of_three_axes():
    records = np.arange(48.0).reshape(2, 2, 3, 4)
    x = keylease.Input("x", shape=(2, 3, 4), minimum=0, maximum=50)
    circuit = keylease.Circuit.from_outputs("c", x)
    assert circuit.evaluate(records.tolist())["output"].tolist() == records.reshape(2, 24).tolist()
    with pytest.raises(keylease.InvalidInputError, match="has shape"):
        circuit.evaluate(records.transpose(0, 2, 3, 1).tolist())


def test_an_integer_input_takes_only_the_values_of_its_type():
    samples = np.array([[0, 0], [255, 255]], np.uint8)
    circuit = keylease.convert_onnx(make_onnx_model([2], TensorProto.UINT8), "m", samples=samples)
    assert list_invalid_rows(circuit, [[0, 255], [0.5, 1], [256, 1], [1, -1]]) == [1, 2, 3]
