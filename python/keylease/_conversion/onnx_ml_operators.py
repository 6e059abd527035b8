"""The operators of the domain ai.onnx.ml, which skl2onnx, XGBoost and LightGBM export.

A classifier's converter returns its probabilities, which are its second output.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import (
    TO_FLOAT32,
    TO_INTEGER,
    Category,
    Combination,
    Feature,
    convert_category,
    get_column_feature,
)
from keylease._conversion.onnx_operators import (
    Attributes,
    Operator,
    Tensor,
    apply_scalings,
    list_features,
    make_tensor,
    round_tensor,
)
from keylease._conversion.trees import Tree, make_category_split, make_threshold_split, sum_trees
from keylease.errors import InvalidCircuitError
from keylease.functions import sigmoid


def _find_attribute(attributes: Attributes, prefix: str, default: Any = None) -> Any:
    """Return the attribute whose name is `prefix` and a type, as in "cats_int64s"."""
    return next((value for name, value in attributes.items() if name.startswith(prefix)), default)


def _scale(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    shift, factor = (np.array(attributes[name], np.float32) for name in ("offset", "scale"))
    if attributes.dtype != np.float64:
        return apply_scalings(builder, tensor, shift=shift, factor=factor)
    scaled = apply_scalings(builder, tensor, shift=shift.astype(float), factor=factor.astype(float))
    return round_tensor(builder, scaled, TO_FLOAT32)


def _impute(_builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    suffix = "float" if attributes.dtype.kind == "f" else "int64"
    marker = float(attributes.get(f"replaced_value_{suffix}", 0))
    fill_values = np.ravel(attributes.get(f"imputed_value_{suffix}s", []))
    if fill_values.size not in (1, tensor.size):
        raise InvalidCircuitError(f"imputed_value_{suffix}s must have 1 or {tensor.size} values")
    features = [
        get_column_feature(feature, "Imputer").impute(float(fill_value), marker)
        for feature, fill_value in zip(
            tensor.flat, np.resize(fill_values, tensor.size), strict=True
        )
    ]
    return make_tensor(features, tensor.shape)


def _encode(
    builder: CircuitBuilder, feature: Feature, codes: dict[Category, float], unknown: float | None
) -> Feature:
    column = get_column_feature(feature, "an encoder")
    encoded = column.encode({math.nan: None, **codes}, unknown)
    if not column.codes:
        builder.input.add_categories(encoded)
    return encoded


def _encode_one_hot(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    categories = list(map(convert_category, _find_attribute(attributes, "cats_")))
    unknown = 0.0 if attributes.get("zeros", 1) else None
    if len(set(categories)) < len(categories):
        raise InvalidCircuitError("its categories must be distinct")
    if attributes.dtype.kind == "f":
        tensor = round_tensor(builder, tensor, TO_INTEGER)
    features = [
        _encode(
            builder, feature, {other: float(other == category) for other in categories}, unknown
        )
        for feature in tensor.flat
        for category in categories
    ]
    return make_tensor(features, (*tensor.shape, -1))


def _encode_labels(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    keys = list(map(convert_category, _find_attribute(attributes, "keys_")))
    values = np.asarray(_find_attribute(attributes, "values_"))
    if values.dtype.kind not in "if" or len(set(keys)) < len(keys):
        raise InvalidCircuitError("its keys must be distinct, and its values numbers")
    codes = dict(zip(keys, map(float, values), strict=True))
    suffix, default = ("int64", -1) if values.dtype.kind == "i" else ("float", 0)
    default = attributes.get("default_tensor", attributes.get(f"default_{suffix}", default))
    unknown = float(np.ravel(default)[0])
    # Before version 4, ONNX Runtime gives NaN the default although it is a key, so NaN is invalid.
    is_default = np.array_equal(codes.get(math.nan, unknown), unknown, equal_nan=True)
    if attributes.opset_version < 4 and not is_default:
        del codes[math.nan]
    return make_tensor(
        [_encode(builder, item, codes, unknown) for item in tensor.flat], tensor.shape
    )


def _normalize(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    features = list_features(tensor)
    is_probability = all(
        isinstance(feature, Combination)
        and all(node.operation in ("sigmoid", "softmax") for node, _ in feature.weights)
        for feature in features
    )
    if attributes.get("norm") != "L1" or not is_probability:
        raise InvalidCircuitError("only the L1 norm of probabilities is supported")
    return make_tensor(builder.normalize(features))


def _transform_scores(
    builder: CircuitBuilder, attributes: Attributes, scores: Features
) -> Features:
    transform = attributes.get("post_transform", "NONE")
    if transform == "NONE":
        return scores
    if transform == "SOFTMAX":
        return builder.apply_softmax(scores)
    if transform != "LOGISTIC":
        raise InvalidCircuitError(f"post_transform {transform} is not supported")
    total = builder.combine(scores, [1] * len(scores))
    if len(scores) == 2 and not total.bias and not any(total.weights.values()):
        return builder.add_complement(*builder.apply(sigmoid, scores[1:]))
    return builder.apply(sigmoid, scores)


def _apply_linear_model(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    weights = np.reshape(attributes["coefficients"], (-1, tensor.size))
    scores = builder.apply_affine(list_features(tensor), weights, attributes.get("intercepts", 0))
    return make_tensor(_transform_scores(builder, attributes, scores))


def _read_trees(attributes: Attributes, prefix: str, output_count: int) -> list[Tree]:
    """`prefix` starts the names of the leaves' attributes."""
    leaves: dict[tuple[int, int], Any] = defaultdict(lambda: np.zeros(output_count))
    columns = [attributes[f"{prefix}_{name}"] for name in ("treeids", "nodeids", "ids")]
    for tree_id, node_id, output, weight in zip(
        *columns, _find_attribute(attributes, f"{prefix}_weights"), strict=True
    ):
        leaves[tree_id, node_id][output] += weight
    keys = list(zip(attributes["nodes_treeids"], attributes["nodes_nodeids"], strict=True))
    indexes = {key: index for index, key in enumerate(keys)}
    thresholds = _find_attribute(attributes, "nodes_values")
    missing_flags = attributes.get("nodes_missing_value_tracks_true", [0] * len(keys))

    def read_node(tree_id: int, node_id: int) -> Tree:
        index = indexes[tree_id, node_id]
        mode = attributes["nodes_modes"][index].removeprefix("BRANCH_")
        if mode not in ("EQ", "GT", "GTE", "LEAF", "LEQ", "LT", "NEQ"):
            raise InvalidCircuitError(f"the mode {mode} of nodes_modes is not supported")
        if mode == "LEAF":
            return np.array(leaves[tree_id, node_id])
        children = [
            read_node(tree_id, attributes[f"nodes_{side}nodeids"][index])
            for side in ("true", "false")
        ]
        is_missing_left = bool(missing_flags[index]) or mode == "NEQ"
        if mode in ("GT", "GTE", "NEQ"):
            children, is_missing_left = children[::-1], not is_missing_left
        feature_index, threshold = attributes["nodes_featureids"][index], float(thresholds[index])
        if mode in ("EQ", "NEQ"):
            return make_category_split(
                feature_index, np.array([threshold]), is_missing_left, *children
            )
        if mode in ("LT", "GTE"):
            threshold = math.nextafter(threshold, -math.inf)
        return make_threshold_split(feature_index, threshold, is_missing_left, *children)

    # The first node of each tree is its root.
    roots = dict(reversed(keys))
    return [read_node(tree_id, node_id) for tree_id, node_id in sorted(roots.items())]


def _sum_ensemble(
    builder: CircuitBuilder, attributes: Attributes, trees: Sequence[Tree], tensor: Tensor
) -> Features:
    if attributes.dtype.kind != "f":
        tensor = round_tensor(builder, tensor, TO_FLOAT32)
    features = list_features(tensor)
    return sum_trees(builder, trees, features, accepts_missing=True, model_name="a tree ensemble")


def _regress_with_trees(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    trees = _read_trees(attributes, "target", attributes.get("n_targets", 1))
    aggregate = attributes.get("aggregate_function", "SUM")
    if aggregate not in ("SUM", "AVERAGE"):
        raise InvalidCircuitError(f"aggregate_function {aggregate} is not supported")
    sums = _sum_ensemble(builder, attributes, trees, tensor)
    weights = np.eye(len(sums)) / (len(trees) if aggregate == "AVERAGE" else 1)
    scores = builder.apply_affine(sums, weights, _find_attribute(attributes, "base_values", 0))
    return make_tensor(_transform_scores(builder, attributes, scores))


def _classify_with_trees(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    class_count = len(_find_attribute(attributes, "classlabels_"))
    sums = _sum_ensemble(builder, attributes, _read_trees(attributes, "class", class_count), tensor)
    bias = _find_attribute(attributes, "base_values", [0])
    if class_count > 2 or len(set(attributes["class_ids"])) > 1:
        scores = builder.apply_affine(sums, np.eye(class_count), bias)
        return make_tensor(_transform_scores(builder, attributes, scores))
    # The leaves of a binary classifier give only the second class's score, under either index.
    score = builder.combine(sums, [1] * class_count, bias[-1])
    if (
        attributes.get("post_transform", "NONE") == "NONE"
        and min(_find_attribute(attributes, "class_weights")) >= 0
    ):
        return make_tensor(builder.add_complement(score))
    return make_tensor(
        _transform_scores(builder, attributes, builder.apply_affine([score], [[-1], [1]]))
    )


def _join_features(builder: CircuitBuilder, attributes: Attributes, *tensors: Tensor) -> Tensor:
    if attributes.get("inputdimensions") != [tensor.size for tensor in tensors]:
        raise InvalidCircuitError("inputdimensions must be the sizes of its inputs")
    features = [feature for tensor in tensors for feature in list_features(tensor)]
    return round_tensor(builder, make_tensor(features), TO_FLOAT32)


ML_OPERATORS: dict[str, Operator] = {
    "FeatureVectorizer": _join_features,
    "Imputer": _impute,
    "LabelEncoder": _encode_labels,
    "LinearClassifier": _apply_linear_model,
    "LinearRegressor": _apply_linear_model,
    "Normalizer": _normalize,
    "OneHotEncoder": _encode_one_hot,
    "Scaler": _scale,
    "TreeEnsembleClassifier": _classify_with_trees,
    "TreeEnsembleRegressor": _regress_with_trees,
}
