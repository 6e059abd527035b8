"""The scikit-learn interfaces of XGBoost and LightGBM."""

import json
import math
from typing import Any, Literal

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.containers import is_sparse
from keylease._conversion.features import TO_FLOAT32, ColumnFeature
from keylease._conversion.rounding import FLOAT32_ROUNDOFF
from keylease._conversion.step_input import StepInput
from keylease._conversion.tree_categories import (
    encode_lightgbm_categories,
    encode_xgboost_categories,
    exclude_categorical_columns,
    make_code_condition,
)
from keylease._conversion.trees import (
    Split,
    Tree,
    group_conditions,
    make_threshold_split,
    sum_trees,
)
from keylease._conversion.xgboost_container import may_have_sparse_training_data
from keylease._numbers import Floats, is_instance_of
from keylease._record_forms import (
    INTEGER_ARRAY,
    SPARSE,
    describe_excluded_forms,
    describe_required_form,
    is_frame,
)
from keylease.errors import InvalidCircuitError

# The function from a model's scores to its predictions.
Link = Literal["identity", "exp", "sigmoid", "softmax"]

# By link, the objectives that have it.
_XGBOOST_OBJECTIVES: dict[Link, str] = {
    "identity": """binary:logitraw rank:map rank:ndcg rank:pairwise reg:absoluteerror
        reg:pseudohubererror reg:quantileerror reg:squarederror reg:squaredlogerror""",
    "exp": "count:poisson reg:gamma reg:tweedie survival:aft survival:cox",
    "sigmoid": "binary:logistic reg:logistic",
    "softmax": "multi:softmax multi:softprob",
}
_LIGHTGBM_OBJECTIVES: dict[Link, str] = {
    "identity": "custom fair huber mape quantile regression regression_l1",
    "exp": "gamma poisson tweedie",
    "sigmoid": "binary cross_entropy",
    "softmax": "multiclass",
}
# LightGBM reads a dense feature of at most this magnitude as zero.
_LIGHTGBM_ZERO_LIMIT = float(np.float32(1e-35))


def sum_xgboost(builder: CircuitBuilder, model: Any, inputs: StepInput) -> tuple[Features, Link]:
    """Return the scores and their link."""
    name = type(model).__name__
    learner = json.loads(model.get_booster().save_raw("json"))["learner"]
    if learner["gradient_booster"]["name"] != "gbtree" or not math.isnan(model.missing):
        raise InvalidCircuitError(f'cannot convert {name} unless booster="gbtree" and missing=nan')
    link = find_link(model, learner["objective"]["name"], _XGBOOST_OBJECTIVES)
    if hasattr(model, "predict_proba") and int(learner["learner_model_param"]["num_target"]) > 1:
        raise InvalidCircuitError(f"cannot convert {name} with several labels per record")
    ensemble = learner["gradient_booster"]["model"]
    if any(int(tree["tree_param"]["size_leaf_vector"]) > 1 for tree in ensemble["trees"]):
        raise InvalidCircuitError(f'cannot convert {name} with multi_strategy="multi_output_tree"')
    weights = np.eye(max(ensemble["tree_info"]) + 1)

    def convert_node(tree: dict[str, Any], leaf_weights: Floats, index: int) -> Tree:
        number = float(np.float32(tree["split_conditions"][index]))
        if tree["left_children"][index] < 0:
            return leaf_weights * number
        left = convert_node(tree, leaf_weights, tree["left_children"][index])
        right = convert_node(tree, leaf_weights, tree["right_children"][index])
        feature_index, is_missing_left = tree["split_indices"][index], tree["default_left"][index]
        if not tree["split_type"][index]:
            threshold = math.nextafter(number, -math.inf)
            return make_threshold_split(feature_index, threshold, is_missing_left, left, right)
        # The listed categories go right.
        position = tree["categories_nodes"].index(index)
        start = tree["categories_segments"][position]
        codes = tree["categories"][start : start + tree["categories_sizes"][position]]
        return Split(feature_index, make_code_condition(codes, not is_missing_left), right, left)

    # After early stopping, the model predicts with the trees up to its best iteration.
    tree_count = ensemble["iteration_indptr"][getattr(model, "best_iteration", -2) + 1]
    trees = [
        convert_node(tree, weights[output], 0)
        for tree, output in zip(ensemble["trees"][:tree_count], ensemble["tree_info"], strict=False)
    ]
    features = encode_xgboost_categories(builder, learner, inputs, name)
    exclude_categorical_columns(builder, features, inputs)
    if is_sparse(inputs.records):
        features = _mark_sparse_zeros(inputs, name)
    elif may_have_sparse_training_data(model.get_booster(), ensemble["trees"][:tree_count]):
        builder.zero_sensitive_steps.append(model)
        builder.zero_sensitive_columns.append(
            {feature.column_index for feature in features if isinstance(feature, ColumnFeature)}
        )
        if inputs.records is not builder.input.records:
            _exclude_sparse_columns(builder, features)
    # The stored base score precedes the inverse link, so take it from a record of missing values.
    # The first iteration alone adds the least rounding error to it.
    record = np.full((1, len(features)), np.nan)
    scores = model.predict(
        record, output_margin=True, validate_features=False, iteration_range=(0, 1)
    )
    first_trees = trees[: ensemble["iteration_indptr"][1]]
    baseline = np.ravel(scores) - np.sum(list(map(_find_missing_leaf, first_trees)), axis=0)
    rounded = [builder.scale(feature, TO_FLOAT32) for feature in features]
    # The baseline has the rounding errors of the first trees too, which are all of a forest's.
    roundoff = FLOAT32_ROUNDOFF * (1 + len(first_trees) / len(trees))
    sums = sum_trees(
        builder,
        [baseline, *trees],
        rounded,
        accepts_missing=True,
        model_name=name,
        roundoff=roundoff,
    )
    return sums, link


def _exclude_sparse_columns(builder: CircuitBuilder, features: Features) -> None:
    """An earlier step may turn sparse columns into a sparse matrix, unless it shifts them."""
    columns = [
        feature.column_index
        for feature in features
        if isinstance(feature, ColumnFeature)
        and not any(scaling.shift or scaling.offset for scaling in feature.scalings)
        and not is_instance_of(builder.input.dtypes[feature.column_index], "pandas", "SparseDtype")
    ]
    builder.input.restrict_form(columns, describe_excluded_forms([SPARSE]))


def _mark_sparse_zeros(inputs: StepInput, model_name: str) -> Features:
    """XGBoost reads each entry that a sparse matrix omits as a missing value."""
    if not inputs.records.tocsr().data.all():
        raise InvalidCircuitError(
            f"cannot convert {model_name} on a sparse matrix that stores zeros, because it tells "
            "those from omitted zeros; fit it on a dense matrix"
        )
    return [
        feature.impute(math.nan, 0.0) if isinstance(feature, ColumnFeature) else feature
        for feature in inputs.features
    ]


def sum_lightgbm(
    builder: CircuitBuilder, model: Any, inputs: StepInput, *, is_raw: bool
) -> tuple[Features, Link]:
    """Return the scores and their link. With `is_raw`, those are the `decision_function`."""
    name = type(model).__name__
    ensemble = model.booster_.dump_model()
    if model.get_params().get("pred_early_stop"):
        raise InvalidCircuitError(f"cannot convert {name} with pred_early_stop")
    objective, *options = ensemble.get("objective", "custom").split()
    link = "identity" if is_raw else find_link(model, objective, _LIGHTGBM_OBJECTIVES)
    weights = np.eye(ensemble["num_tree_per_iteration"])
    if ensemble["average_output"] and not is_raw:
        weights /= len(ensemble["tree_info"]) / len(weights)
    for option in () if is_raw else options:
        key, _, value = option.partition(":")
        if key == "sigmoid":
            weights *= float(value)
        elif key != "num_class":
            raise InvalidCircuitError(f"cannot convert {name} with the objective option {option}")

    is_dense = not is_sparse(inputs.records)

    def convert_node(node: dict[str, Any], leaf_weights: Floats) -> Tree:
        if "leaf_const" in node:
            raise InvalidCircuitError(f"cannot convert {name} with linear_tree")
        if "leaf_value" in node:
            return leaf_weights * float(node["leaf_value"])
        left = convert_node(node["left_child"], leaf_weights)
        right = convert_node(node["right_child"], leaf_weights)
        if node["decision_type"] == "==":
            # It truncates a feature toward zero, and sends a missing one right.
            codes = map(int, str(node["threshold"]).split("||"))
            condition = make_code_condition(codes, False, min_zero_value=math.nextafter(-1, 0))
            return Split(node["split_feature"], condition, left, right)
        if node["missing_type"] == "Zero":
            raise InvalidCircuitError(f"cannot convert {name} with zero_as_missing")
        # A feature that had no missing value takes one as zero.
        has_missing = node["missing_type"] == "NaN"
        threshold = node["threshold"]
        if is_dense and -_LIGHTGBM_ZERO_LIMIT <= threshold < 0:
            threshold = math.nextafter(-_LIGHTGBM_ZERO_LIMIT, -math.inf)
        elif is_dense and 0 <= threshold < _LIGHTGBM_ZERO_LIMIT:
            threshold = _LIGHTGBM_ZERO_LIMIT
        is_missing_left = node["default_left"] if has_missing else node["threshold"] >= 0
        return make_threshold_split(node["split_feature"], threshold, is_missing_left, left, right)

    trees = [
        convert_node(tree["tree_structure"], weights[index % len(weights)])
        for index, tree in enumerate(ensemble["tree_info"])
    ]
    features = encode_lightgbm_categories(builder, ensemble.get("pandas_categorical"), inputs, name)
    exclude_categorical_columns(builder, features, inputs)
    records = inputs.records
    # LightGBM converts an array of integers to float32, but a frame without loss.
    has_large_threshold = any(
        2**24 <= abs(boundary) < 2**63
        for conditions in group_conditions(trees).values()
        for condition in conditions
        for boundary in condition.list_boundaries()
    )
    if (
        has_large_threshold
        and builder.input.columns.samples is None
        and not is_frame(records)
        and records is not None
    ):
        raise InvalidCircuitError(
            f"cannot convert {name} with a threshold beyond 2**24 without samples, because it "
            "rounds an array of integers; pass samples in the records' dtype"
        )
    is_rounded = records is not None and not is_frame(records) and records.dtype.kind in "iu"
    if has_large_threshold and records is builder.input.records:
        rule = (
            describe_required_form(INTEGER_ARRAY)
            if is_rounded
            else describe_excluded_forms([INTEGER_ARRAY])
        )
        builder.input.restrict_form(range(len(features)), rule)
    if is_rounded:
        features = [builder.scale(feature, TO_FLOAT32) for feature in features]
    return sum_trees(builder, trees, features, accepts_missing=True, model_name=name), link


def find_link(model: Any, objective: str, objectives: dict[Link, str]) -> Link:
    """`objectives` has the names of those of each link."""
    is_classifier = hasattr(model, "predict_proba")
    links = ("sigmoid", "softmax") if is_classifier else ("identity", "exp", "sigmoid")
    for link, names in objectives.items():
        if objective in names.split() and link in links:
            return link
    raise InvalidCircuitError(
        f"cannot convert {type(model).__name__} with the objective {objective!r}"
    )


def _find_missing_leaf(tree: Tree) -> Floats:
    while not isinstance(tree, np.ndarray):
        tree = tree.left if tree.condition.is_missing_left else tree.right
    return tree
