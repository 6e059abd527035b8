"""Element types, attributes and output names of ONNX graphs, against ONNX Runtime."""

import numpy as np
import pytest
import skl2onnx
from onnx import TensorProto, helper, numpy_helper
from onnxruntime import InferenceSession
from patients import NUMERIC_COLUMNS, TARGETS, TRAINING
from sklearn.ensemble import GradientBoostingClassifier, RandomForestClassifier
from sklearn.linear_model import LogisticRegression, RidgeClassifier
from sklearn.neural_network import MLPClassifier
from sklearn.preprocessing import StandardScaler
from sklearn.svm import LinearSVC

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

RECORDS = np.random.default_rng(0).uniform(-2, 2, (50, 3)).astype(np.float32)
WEIGHTS = np.float32([[0.9, 0.2], [-0.5, 0.1], [0.3, -0.2]])
LAYER = ("MatMul", [WEIGHTS], {})
TO_FLOAT = ("Cast", [], {"to": TensorProto.FLOAT})
TO_INTEGER = ("Cast", [], {"to": TensorProto.INT64})
DECADE = ("Div", [np.int64(10)], {})
ONE_HOT = ("OneHotEncoder", [], {"domain": "ai.onnx.ml", "cats_int64s": [-1, 0, 5, 6]})
STUMP = (
    "TreeEnsembleRegressor",
    [],
    {
        "domain": "ai.onnx.ml",
        "n_targets": 1,
        "nodes_treeids": [0, 0, 0],
        "nodes_nodeids": [0, 1, 2],
        "nodes_featureids": [0, 0, 0],
        "nodes_modes": ["BRANCH_LEQ", "LEAF", "LEAF"],
        "nodes_values": [5.5, 0.0, 0.0],
        "nodes_truenodeids": [1, 0, 0],
        "nodes_falsenodeids": [2, 0, 0],
        "target_treeids": [0, 0],
        "target_nodeids": [1, 2],
        "target_ids": [0, 0],
        "target_weights": [0.1, 0.7],
    },
)
IMPUTER = (
    "Imputer",
    [],
    {"domain": "ai.onnx.ml", "replaced_value_float": 99.9, "imputed_value_floats": [1.0]},
)
DOSE_ENCODER = (
    "LabelEncoder",
    [],
    {"domain": "ai.onnx.ml", "keys_floats": [0.1, 0.3], "values_floats": [1.0, 2.0]},
)
AGES = np.arange(-25, 90)[:, np.newaxis]


def make_model(layers, records, has_labels=False):
    """Chain layers, each an operator, its constant inputs and its attributes."""
    nodes, constants = [], []
    for index, (operator, arrays, attributes) in enumerate(layers):
        names = [f"constant_{index}_{position}" for position in range(len(arrays))]
        constants += map(numpy_helper.from_array, map(np.asarray, arrays), names)
        output = "scores" if index == len(layers) - 1 else f"t{index + 1}"
        nodes.append(helper.make_node(operator, [f"t{index}", *names], [output], **attributes))
    outputs = [helper.make_tensor_value_info("scores", TensorProto.FLOAT, None)]
    if has_labels:
        nodes.append(helper.make_node("ArgMax", ["scores"], ["label"], axis=1))
        outputs.append(helper.make_tensor_value_info("label", TensorProto.INT64, None))
    element_type = helper.np_dtype_to_tensor_dtype(records.dtype)
    inputs = [helper.make_tensor_value_info("t0", element_type, [None, records.shape[1]])]
    opsets = [helper.make_opsetid("", 19), helper.make_opsetid("ai.onnx.ml", 3)]
    graph = helper.make_graph(nodes, "graph", inputs, outputs, constants)
    return helper.make_model(graph, opset_imports=opsets, ir_version=9)


def assert_output(model, records, name, expected, **options):
    outputs = keylease.convert_onnx(model, "model", samples=records, **options).evaluate(records)
    assert list(outputs) == [name]
    np.testing.assert_allclose(outputs[name], expected.reshape(len(records), -1), atol=2e-5)


@pytest.mark.parametrize(
    ("layers", "records", "dtype"),
    [
        pytest.param([DECADE, TO_FLOAT, STUMP], AGES, np.int64, id="division_before_tree"),
        pytest.param([DECADE, ONE_HOT], AGES, np.int64, id="division_before_encoder"),
        pytest.param([TO_INTEGER, TO_FLOAT, STUMP], AGES / 10, np.float32, id="cast_before_tree"),
        pytest.param([TO_INTEGER, ONE_HOT], AGES / 10, np.float32, id="cast_before_encoder"),
        pytest.param([ONE_HOT], AGES / 10, np.float32, id="encoder_of_reals"),
        pytest.param([DOSE_ENCODER], np.c_[[0.1, 0.2, 0.1 + 0.2]], np.float32, id="decimal_keys"),
        pytest.param([IMPUTER], np.c_[[3, 99.9, 4]], np.float32, id="decimal_marker"),
        pytest.param([IMPUTER, STUMP], np.c_[[99.9, np.nan, 7]], np.float32, id="nan_is_no_marker"),
        pytest.param([TO_FLOAT], np.c_[[0, 7, 255]], np.uint8, id="bytes"),
        pytest.param([("Max", [], {})], RECORDS, np.float32, id="maximum_of_one"),
        pytest.param([("Max", np.float32([0, 1]), {})], RECORDS, np.float32, id="maximum_of_three"),
        pytest.param([("Clip", np.float32([0, np.inf]), {})], RECORDS, np.float32, id="open_clip"),
    ],
)
def test_graph_agrees_with_onnx_runtime(layers, records, dtype):
    model = make_model(layers, records.astype(dtype))
    session = InferenceSession(model.SerializeToString())
    assert_output(model, records, "scores", session.run(None, {"t0": records.astype(dtype)})[0])


@pytest.mark.parametrize(
    ("layers", "dtype", "message"),
    [
        ([DECADE, TO_FLOAT], np.int64, "truncation of an integer Cast or Div"),
        ([LAYER, TO_INTEGER, TO_FLOAT], np.float32, "Cast.*truncation"),
        ([("Cast", [], {"to": TensorProto.BOOL}), TO_FLOAT], np.float32, "float32 to bool"),
        ([("Cast", [], {"to": TensorProto.UINT8}), TO_FLOAT], np.int64, "int64 to uint8"),
        ([("Cast", [], {"to": TensorProto.FLOAT16}), TO_FLOAT], np.float32, "FLOAT16"),
        ([("Add", [np.uint8(1)], {}), TO_FLOAT], np.uint8, "Add.*uint8"),
        ([("Add", [np.float32(1)], {"axis": 1})], np.float32, "Add.*attribute axis"),
        ([("Dropout", [np.float32(1e-9), np.True_], {})], np.float32, "training mode"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unsupported_type_or_attribute_is_refused_by_name(layers, dtype, message):
    model = make_model(layers, np.zeros((1, 3), dtype))
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.convert_onnx(model, "model", minimum=0, maximum=1)


def test_nan_is_a_key_of_a_label_encoder_only_from_version_4():
    records = np.float32([[1], [2], [np.nan]])
    attributes = {"keys_floats": [1.0, 2.0, np.nan], "values_floats": [1.0, 2.0, 3.0]}
    model = make_model([("LabelEncoder", [], {"domain": "ai.onnx.ml", **attributes})], records)
    assert_output(model, records[:2], "scores", records[:2])
    with pytest.raises(keylease.InvalidInputError):
        keylease.convert_onnx(model, "model", samples=records[:2]).evaluate(records)
    model.opset_import[1].version = 4
    assert_output(model, records, "scores", np.float32([1, 2, 3]))


@pytest.mark.parametrize("key_count", [2, 3])
def test_label_encoder_may_have_the_default_nan(key_count):
    keys = [1.0, 2.0, np.nan][:key_count]
    encoder = {"keys_floats": keys, "values_floats": keys, "default_float": np.nan}
    imputer = {"replaced_value_float": np.nan, "imputed_value_floats": [5.0]}
    layers = [
        (name, [], {"domain": "ai.onnx.ml", **attributes})
        for name, attributes in (("LabelEncoder", encoder), ("Imputer", imputer))
    ]
    records = np.float32([[1], [2], [3], [np.nan]])[: key_count + 1]
    assert_output(
        make_model(layers, records), records, "scores", np.float32([1, 2, 5, 5])[: key_count + 1]
    )


@pytest.mark.parametrize("link", ["Sigmoid", "Softmax", "LogSoftmax", "Identity"])
@pytest.mark.parametrize("last_layer", [("Identity", [], {}), ("Unsqueeze", [[1]], {}), TO_FLOAT])
def test_logits_precede_a_link_that_is_not_the_last_node(link, last_layer):
    model = make_model([LAYER, (link, [], {}), last_layer], RECORDS)
    assert_output(model, RECORDS, "logit", RECORDS @ WEIGHTS, logits=True)


@pytest.mark.parametrize(
    "layers",
    [
        [("Sigmoid", [], {}), ("Mul", [np.float32(100)], {})],
        [("Sigmoid", [], {}), ("MatMul", [np.float32([[0.5], [0.5]])], {})],
        [("Softmax", [], {}), ("Gather", [[1]], {"axis": 1})],
        [("Tanh", [], {})],
    ],
    ids=["percentage", "average", "one_class_of_softmax", "no_link"],
)
def test_output_without_logits_is_refused(layers):
    with pytest.raises(keylease.InvalidCircuitError, match="logits=True, but"):
        keylease.convert_onnx(
            make_model([LAYER, *layers], RECORDS), "model", samples=RECORDS, logits=True
        )


def test_labels_do_not_make_scores_probabilities():
    scores = RECORDS @ WEIGHTS
    assert_output(make_model([LAYER], RECORDS, has_labels=True), RECORDS, "scores", scores)
    model = make_model([LAYER, ("Sigmoid", [], {})], RECORDS, has_labels=True)
    assert_output(model, RECORDS, "scores", 1 / (1 + np.exp(-scores)))
    assert_output(model, RECORDS, "logit", scores, logits=True)
    model = make_model([LAYER, ("Softmax", [], {})], RECORDS, has_labels=True)
    assert_output(model, RECORDS, "probability", 1 / (1 + np.exp(-np.diff(scores))))
    assert_output(model, RECORDS, "logit", np.diff(scores), logits=True)


def export_classifier(classifier, class_count):
    records = StandardScaler().fit_transform(TRAINING[NUMERIC_COLUMNS]).astype(np.float32)
    model = classifier.fit(records, TARGETS[class_count] * 1)
    return model, skl2onnx.to_onnx(model, records[:1]), records


@pytest.mark.parametrize("class_count", [2, 3])
@pytest.mark.parametrize(
    ("classifier", "logits"),
    [
        (LinearSVC(), False),
        (LinearSVC(), True),
        (RidgeClassifier(), False),
        (LogisticRegression(), True),
        (GradientBoostingClassifier(n_estimators=3, max_depth=1, random_state=0), True),
    ],
    ids=lambda value: str(value).partition("(")[0],
)
def test_scores_of_an_exported_classifier_are_named_logit(classifier, logits, class_count):
    model, exported, records = export_classifier(classifier, class_count)
    assert_output(exported, records, "logit", model.decision_function(records), logits=logits)


def test_logit_of_an_exported_network():
    model, exported, records = export_classifier(MLPClassifier((3,), random_state=0), 2)
    expected = np.diff(np.log(model.predict_proba(records)))
    assert_output(exported, records, "logit", expected, logits=True)


def test_exported_forest_has_no_logits():
    _, exported, records = export_classifier(RandomForestClassifier(3, random_state=0), 2)
    with pytest.raises(keylease.InvalidCircuitError, match="logits=True, but"):
        keylease.convert_onnx(exported, "model", samples=records, logits=True)


def test_conversion_error_of_logits_is_measured_on_logits():
    dates = 20240100.0 + np.arange(1, 32)[:, np.newaxis]
    layers = [
        ("Sub", [np.float32(20240116)], {}),
        ("Gemm", [np.float32([[0, 0.01]]), np.float32([0, -9])], {}),
        ("Softmax", [], {}),
    ]
    model = make_model(layers, dates.astype(np.float32), has_labels=True)
    keylease.convert_onnx(model, "model", samples=dates)
    with pytest.raises(keylease.InvalidCircuitError, match=r"differs from the model by 0\.0"):
        keylease.convert_onnx(model, "model", samples=dates, logits=True)
