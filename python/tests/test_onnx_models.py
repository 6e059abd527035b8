"""Converted ONNX models against the libraries that exported them. No cluster runs."""

import importlib
import json

import numpy as np
import onnxmltools
import pandas as pd
import pytest
import skl2onnx
from onnx import TensorProto, helper, numpy_helper
from onnx.reference import ReferenceEvaluator
from onnxruntime import InferenceSession
from patients import HELD_OUT, NUMERIC_COLUMNS, TARGETS, TRAINING, remove_values
from sklearn import ensemble
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, PoissonRegressor
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler

import keylease

pytestmark = pytest.mark.filterwarnings("ignore")

GENERATOR = np.random.default_rng(0)
IMAGES = GENERATOR.uniform(0, 1, (20, 2, 6, 6)).astype(np.float32)
DIRTY_TRAINING, DIRTY_HELD_OUT = (
    remove_values(frame, ["glucose", "age"]) for frame in (TRAINING, HELD_OUT)
)


def make_network(*layers, batch_size=None, opset_version=19):
    """Chain layers, each an operator, its constant inputs and its attributes."""
    nodes, constants = [], []
    for index, (operator, arrays, attributes) in enumerate(layers):
        names = [f"constant_{index}_{position}" for position in range(len(arrays))]
        constants += map(numpy_helper.from_array, arrays, names)
        nodes.append(
            helper.make_node(operator, [f"t{index}", *names], [f"t{index + 1}"], **attributes)
        )
    image = helper.make_tensor_value_info("t0", TensorProto.FLOAT, [batch_size, *IMAGES.shape[1:]])
    output = helper.make_tensor_value_info(f"t{len(layers)}", TensorProto.FLOAT, None)
    graph = helper.make_graph(nodes, "network", [image], [output], constants)
    opsets = [helper.make_opsetid("", opset_version)]
    return helper.make_model(graph, opset_imports=opsets, ir_version=9)


def draw_weights(*shape):
    return GENERATOR.normal(0, 0.3, shape).astype(np.float32)


def assert_agrees(exported, training, held_out, expected):
    (actual,) = (
        keylease.convert_onnx(exported, "model", samples=training).evaluate(held_out).values()
    )
    expected = expected.reshape(len(held_out), -1)
    np.testing.assert_allclose(
        actual, expected[:, 1:] if expected.shape[1] == 2 else expected, atol=1e-5
    )


@pytest.mark.parametrize(
    "layers",
    [
        [
            (
                "Conv",
                [draw_weights(4, 1, 2, 3), draw_weights(4)],
                {"group": 2, "pads": [1, 0, 2, 1], "strides": [2, 1], "dilations": [2, 1]},
            ),
            (
                "BatchNormalization",
                [draw_weights(4), draw_weights(4), draw_weights(4), draw_weights(4) ** 2 + 1],
                {},
            ),
            ("LeakyRelu", [], {"alpha": 0.1}),
            ("AveragePool", [], {"kernel_shape": [2, 2], "pads": [1, 1, 0, 0]}),
        ],
        [
            ("Pad", [np.array([0, 0, 1, 0, 0, 0, 0, 1])], {}),
            ("MaxPool", [], {"kernel_shape": [3, 3], "strides": [2, 2]}),
            ("Flatten", [], {}),
            ("Gemm", [draw_weights(3, 18), draw_weights(3)], {"transB": 1, "alpha": 2.0}),
            ("Softmax", [], {}),
        ],
        [
            ("Conv", [draw_weights(2, 2, 2, 3)], {"auto_pad": "SAME_UPPER"}),
            ("Sub", [draw_weights(2, 1, 1)], {}),
            ("Transpose", [], {"perm": [0, 2, 3, 1]}),
            ("MatMul", [draw_weights(2, 3)], {}),
            ("Clip", [np.float32(0), np.float32(0.2)], {}),
            ("ReduceMean", [np.array([1, -2])], {"keepdims": 0}),
        ],
    ],
    ids=lambda layers: layers[0][0],
)
def test_network_agrees_with_the_reference_implementation(layers):
    model = make_network(*layers)
    circuit = keylease.convert_onnx(model.SerializeToString(), "network", samples=IMAGES[:10])
    (expected,) = ReferenceEvaluator(model).run(None, {"t0": IMAGES[10:]})
    np.testing.assert_allclose(
        *circuit.evaluate(IMAGES[10:]).values(), expected.reshape(10, -1), atol=1e-5
    )


@pytest.mark.parametrize(
    ("operator", "attributes"), [("Erf", {}), ("Gelu", {}), ("Gelu", {"approximate": "tanh"})]
)
def test_gelu_agrees_with_the_reference_and_compiles(operator, attributes):
    weights = np.random.default_rng(1).normal(0, 0.3, (72, 4)).astype(np.float32)
    layers = [("Flatten", [], {}), ("MatMul", [weights], {}), (operator, [], attributes)]
    model = make_network(*layers, opset_version=20)
    circuit = keylease.convert_onnx(model, "network", minimum=0, maximum=1, max_error=0.001)
    (expected,) = ReferenceEvaluator(model).run(None, {"t0": IMAGES})
    np.testing.assert_allclose(*circuit.evaluate(IMAGES).values(), expected, atol=1e-5)
    assert circuit.compile().error_bound <= 0.001


@pytest.mark.parametrize("operator", ["MaxPool", "AveragePool"])
@pytest.mark.parametrize(
    ("size", "stride", "padding"), [(4, 4, 0), (3, 2, 0), (3, 2, 1), (2, 4, 1), (1, 3, 0)]
)
def test_ceil_mode_agrees_with_onnx_runtime(operator, size, stride, padding):
    attributes = {"kernel_shape": [size, 2], "strides": [stride, 2], "pads": [padding, 0] * 2}
    model = make_network(
        ("Relu", [], {}), (operator, [], attributes | {"ceil_mode": 1}), opset_version=22
    )
    (expected,) = InferenceSession(model.SerializeToString()).run(None, {"t0": IMAGES})
    circuit = keylease.convert_onnx(model, "network", minimum=-1, maximum=1)
    np.testing.assert_allclose(
        *circuit.evaluate(IMAGES).values(), expected.reshape(20, -1), atol=1e-5
    )


def test_the_operators_of_adaptive_pooling_agree_with_the_reference():
    model = make_network(
        ("Transpose", [], {"perm": [3, 0, 1, 2]}),
        ("GatherND", [np.array([[[0], [2]], [[3], [5]]])], {}),
        ("Transpose", [], {"perm": [2, 3, 4, 0, 1]}),
        ("Where", [np.array([True, False]), np.float32(0.5)], {}),
        ("ReduceMax", [np.array([2, 3])], {}),
        ("Flatten", [], {}),
    )
    inputs = model.graph.node[3].input
    inputs[:] = [inputs[1], inputs[0], inputs[2]]
    convert_and_compare(model)


def convert_and_compare(model):
    circuit = keylease.convert_onnx(model, "network", minimum=0, maximum=1, max_error=0.01)
    (expected,) = ReferenceEvaluator(model).run(None, {"t0": IMAGES})
    np.testing.assert_allclose(*circuit.evaluate(IMAGES).values(), expected, atol=1e-5)
    return circuit


def test_layer_normalization_agrees_with_the_reference_and_compiles():
    generator = np.random.default_rng(1)
    shapes = [(72, 8), 8, 8, (8, 8), 8, (8, 2)]
    weights = [generator.normal(0, 0.3, shape).astype(np.float32) for shape in shapes]
    model = make_network(
        ("Flatten", [], {}),
        ("MatMul", weights[:1], {}),
        ("LayerNormalization", weights[1:3], {"epsilon": 1e-3}),
        ("Gelu", [], {}),
        ("MatMul", weights[3:4], {}),
        ("LayerNormalization", weights[4:5], {"axis": 1, "epsilon": 1e-3}),
        ("MatMul", weights[5:], {}),
        opset_version=20,
    )
    assert "bootstrap-65536" in str(convert_and_compare(model).compile())


def test_max_pooling_precedes_its_relu_and_two_blocks_compile():
    generator = np.random.default_rng(1)
    shapes = [(4, 2, 3, 3), (8, 4, 3, 3), (8, 2)]
    weights = [generator.normal(0, 0.2, shape).astype(np.float32) for shape in shapes]
    layers = []
    for kernels in weights[:2]:
        layers += [
            ("Conv", [kernels], {"pads": [1, 1, 1, 1]}),
            ("Relu", [], {}),
            ("MaxPool", [], {"kernel_shape": [2, 2], "strides": [2, 2]}),
        ]
    model = make_network(*layers, ("Flatten", [], {}), ("MatMul", weights[2:], {}))
    circuit = convert_and_compare(model)
    operations = [node["op"] for node in json.loads(circuit.json_text)["nodes"]]
    kinks = [operation for operation in operations if operation in ("maximum", "relu")]
    assert kinks == ["maximum", "maximum", "relu"] * 2
    assert "bootstrap-65536" in str(circuit.compile())


def test_exported_batch_size_is_ignored_and_logits_precede_the_sigmoid():
    weights = draw_weights(72, 2)
    layers = [("Reshape", [np.array([5, 72])], {}), ("MatMul", [weights], {}), ("Sigmoid", [], {})]
    circuit = keylease.convert_onnx(
        make_network(*layers, batch_size=5), "network", minimum=0, maximum=1, logits=True
    )
    np.testing.assert_allclose(
        circuit.evaluate(IMAGES)["logit"], IMAGES.reshape(20, -1) @ weights, atol=1e-5
    )


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (make_network(("Sin", [], {})), "operator Sin"),
        (make_network(("LayerNormalization", [draw_weights(6)], {})), "all of a record"),
        (make_network(("Softmax", [], {"axis": 1})), "Softmax.*all of a record"),
        (make_network(("ReduceSum", [np.array([0])], {})), "records of a batch"),
        (b"PK\x03\x04", "not an ONNX model"),
        (LogisticRegression(), "LogisticRegression"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unsupported_model_is_refused_by_name(model, message):
    with pytest.raises(keylease.InvalidCircuitError, match=message):
        keylease.convert_onnx(model, "network", minimum=0, maximum=1)


@pytest.mark.parametrize(
    ("estimator", "class_count"),
    [
        (LogisticRegression(), 2),
        (LogisticRegression(), 3),
        (PoissonRegressor(), 0),
        (MLPClassifier((4,), max_iter=9, random_state=0), 2),
        (ensemble.RandomForestClassifier(4, max_depth=4, random_state=0), 2),
        (ensemble.RandomForestClassifier(4, max_depth=4, random_state=0), 3),
        (ensemble.GradientBoostingClassifier(n_estimators=4, random_state=0), 2),
        (ensemble.GradientBoostingRegressor(n_estimators=4, random_state=0), 0),
    ],
    ids=lambda value: str(value).partition("(")[0],
)
def test_scikit_learn_pipeline_with_one_input_per_column(estimator, class_count):
    types = dict.fromkeys(NUMERIC_COLUMNS, np.float32)
    training, held_out = DIRTY_TRAINING.astype(types), DIRTY_HELD_OUT.astype(types)
    preparation = make_column_transformer(
        (make_pipeline(SimpleImputer(), StandardScaler()), NUMERIC_COLUMNS),
        (OneHotEncoder(), ["ward"]),
        (OneHotEncoder(), ["stage"]),
    )
    model = make_pipeline(preparation, estimator).fit(training, TARGETS[class_count])
    exported = skl2onnx.to_onnx(
        model, training[:1], options={"zipmap": False} if class_count == 3 else None
    )
    # The exported scaler rounds differently from scikit-learn's, which changes some trees' ties.
    feeds = {name: np.array(held_out[[name]]) for name in held_out}
    expected = InferenceSession(exported.SerializeToString()).run(None, feeds)[-1]
    assert_agrees(exported, training, held_out, pd.DataFrame(expected).to_numpy())


@pytest.mark.parametrize("class_count", [0, 2, 3])
@pytest.mark.parametrize(("library", "prefix"), [("xgboost", "XGB"), ("lightgbm", "LGBM")])
def test_boosting_library(library, prefix, class_count):
    class_name = prefix + ("Classifier" if class_count else "Regressor")
    model = getattr(importlib.import_module(library), class_name)(
        n_estimators=5, max_depth=4, n_jobs=1, verbose=-1
    )
    training, held_out = (
        frame[NUMERIC_COLUMNS].to_numpy(np.float32) for frame in (DIRTY_TRAINING, DIRTY_HELD_OUT)
    )
    model.fit(training, TARGETS[class_count] * 1)
    input_type = onnxmltools.convert.common.data_types.FloatTensorType([None, 4])
    exported = getattr(onnxmltools, f"convert_{library}")(model, initial_types=[("x", input_type)])
    assert_agrees(
        exported, None, held_out, getattr(model, "predict_proba", model.predict)(held_out)
    )
