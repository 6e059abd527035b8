"""The attributes and element types for which the ONNX operators are implemented."""

from typing import Any

import numpy as np
import onnx

from keylease.errors import InvalidCircuitError

_WINDOW_ATTRIBUTES = "auto_pad dilations kernel_shape pads strides"
_TREE_ATTRIBUTES = """
    base_values base_values_as_tensor nodes_falsenodeids nodes_featureids nodes_hitrates
    nodes_hitrates_as_tensor nodes_missing_value_tracks_true nodes_modes nodes_nodeids
    nodes_treeids nodes_truenodeids nodes_values nodes_values_as_tensor post_transform
"""
# An operator that is absent here supports no attribute.
_ATTRIBUTES = {
    "AveragePool": f"{_WINDOW_ATTRIBUTES} ceil_mode count_include_pad",
    "BatchNormalization": "epsilon momentum spatial training_mode",
    "Cast": "round_mode saturate to",
    "Clip": "max min",
    "Conv": f"{_WINDOW_ATTRIBUTES} group",
    "Dropout": "ratio seed",
    "FeatureVectorizer": "inputdimensions",
    "Gelu": "approximate",
    "Gemm": "alpha beta transA transB",
    "Imputer": """imputed_value_floats imputed_value_int64s replaced_value_float
        replaced_value_int64""",
    "LabelEncoder": """default_float default_int64 default_string default_tensor keys_floats
        keys_int64s keys_strings keys_tensor values_floats values_int64s values_tensor""",
    "LayerNormalization": "axis epsilon stash_type",
    "LeakyRelu": "alpha",
    "LinearClassifier": """classlabels_ints classlabels_strings coefficients intercepts multi_class
        post_transform""",
    "LinearRegressor": "coefficients intercepts post_transform targets",
    "MaxPool": f"{_WINDOW_ATTRIBUTES} ceil_mode storage_order",
    "Normalizer": "norm",
    "OneHotEncoder": "cats_int64s cats_strings zeros",
    "ReduceMax": "axes keepdims noop_with_empty_axes",
    "ReduceMean": "axes keepdims noop_with_empty_axes",
    "ReduceSum": "axes keepdims noop_with_empty_axes",
    "Scaler": "offset scale",
    "Softmax": "axis",
    "TreeEnsembleClassifier": f"""{_TREE_ATTRIBUTES} class_ids class_nodeids class_treeids
        class_weights class_weights_as_tensor classlabels_int64s classlabels_strings""",
    "TreeEnsembleRegressor": f"""{_TREE_ATTRIBUTES} aggregate_function n_targets target_ids
        target_nodeids target_treeids target_weights target_weights_as_tensor""",
}
# These neither round nor, in 32 and 64 bits, overflow on ordinary integers. `Div` truncates.
_INTEGER_OPERATORS = "Abs Add Clip Div MatMul Max Min Mul Neg ReduceSum Relu Sub"
_TEXT_OPERATORS = ("Cast", "LabelEncoder", "OneHotEncoder")


def convert_element_type(element_type: int) -> np.dtype[Any]:
    """Return the dtype of a supported `onnx.TensorProto` type. That of a text is `object`."""
    name = onnx.TensorProto.DataType.Name(element_type)
    integers = [f"{sign}INT{bits}" for sign in ("", "U") for bits in (8, 16, 32, 64)]
    if name not in ("BOOL", "DOUBLE", "FLOAT", "STRING", *integers):
        raise InvalidCircuitError(f"the element type {name} is not supported")
    return np.dtype(onnx.helper.tensor_dtype_to_np_dtype(element_type))


def check_node(node: Any, dtype: np.dtype[Any]) -> None:
    """`dtype` is that of the node's first input that depends on the record."""
    for attribute in node.attribute:
        if attribute.name not in _ATTRIBUTES.get(node.op_type, "").split():
            raise InvalidCircuitError(f"its attribute {attribute.name} is not supported")
    if dtype.kind == "O":
        is_supported = node.op_type in _TEXT_OPERATORS
    elif dtype.kind == "f" or node.op_type == "Cast" or node.domain == "ai.onnx.ml":
        is_supported = True
    else:
        is_supported = dtype in (np.int32, np.int64) and node.op_type in _INTEGER_OPERATORS.split()
    if not is_supported:
        raise InvalidCircuitError(f"its input of type {describe_type(dtype)} is not supported")


def find_output_type(node: Any, attributes: dict[str, Any], dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Return the dtype of the converted output of a node whose input has `dtype`."""
    if node.op_type == "Cast":
        return convert_element_type(attributes["to"])
    if node.op_type == "LabelEncoder":
        integer_type = np.int64 if "values_int64s" in attributes else np.float32
        return np.dtype(getattr(attributes.get("values_tensor"), "dtype", integer_type))
    return (
        np.dtype(np.float32) if node.domain == "ai.onnx.ml" and node.op_type != "Imputer" else dtype
    )


def describe_type(dtype: np.dtype[Any]) -> str:
    return "string" if dtype.kind == "O" else dtype.name
