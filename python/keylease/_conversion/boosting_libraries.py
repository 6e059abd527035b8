"""The scikit-learn interfaces of XGBoost and LightGBM."""

import json
import math
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import TO_FLOAT32
from keylease._conversion.trees import Tree, make_threshold_split, sum_trees
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError

_CATEGORY_REFUSAL = "cannot convert the categorical splits of {}; put an encoder before it"


def sum_xgboost(builder: CircuitBuilder, model: Any, features: Features) -> tuple[Features, str]:
    """Return the scores and the objective."""
    name = type(model).__name__
    learner = json.loads(model.get_booster().save_raw("json"))["learner"]
    if learner["gradient_booster"]["name"] != "gbtree" or not math.isnan(model.missing):
        raise InvalidCircuitError(f'cannot convert {name} unless booster="gbtree" and missing=nan')
    ensemble = learner["gradient_booster"]["model"]
    weights = np.eye(max(ensemble["tree_info"]) + 1)

    def convert_node(tree: dict[str, Any], leaf_weights: Floats, index: int) -> Tree:
        number = float(np.float32(tree["split_conditions"][index]))
        if tree["left_children"][index] < 0:
            return leaf_weights * number
        if tree["split_type"][index]:
            raise InvalidCircuitError(_CATEGORY_REFUSAL.format(name))
        return make_threshold_split(
            tree["split_indices"][index],
            math.nextafter(number, -math.inf),
            bool(tree["default_left"][index]),
            convert_node(tree, leaf_weights, tree["left_children"][index]),
            convert_node(tree, leaf_weights, tree["right_children"][index]),
        )

    # After early stopping, the model predicts with the trees up to its best iteration.
    tree_count = ensemble["iteration_indptr"][getattr(model, "best_iteration", -2) + 1]
    trees = [
        convert_node(tree, weights[output], 0)
        for tree, output in zip(ensemble["trees"][:tree_count], ensemble["tree_info"], strict=False)
    ]
    # The stored base score precedes the inverse link, so take it from a record of missing values.
    record = np.full((1, len(features)), np.nan)
    scores = np.ravel(model.predict(record, output_margin=True, validate_features=False))
    baseline = scores - np.sum(list(map(_find_missing_leaf, trees)), axis=0)
    rounded = [builder.scale(feature, TO_FLOAT32) for feature in features]
    sums = sum_trees(builder, [baseline, *trees], rounded, accepts_missing=True, model_name=name)
    return sums, learner["objective"]["name"]


def sum_lightgbm(builder: CircuitBuilder, model: Any, features: Features) -> tuple[Features, str]:
    """Return the scores and the objective."""
    name = type(model).__name__
    ensemble = model.booster_.dump_model()
    weights = np.eye(ensemble["num_tree_per_iteration"])
    if ensemble["average_output"]:
        weights /= len(ensemble["tree_info"]) / len(weights)

    def convert_node(node: dict[str, Any], leaf_weights: Floats) -> Tree:
        if "leaf_value" in node:
            return leaf_weights * float(node["leaf_value"])
        if node["decision_type"] != "<=":
            raise InvalidCircuitError(_CATEGORY_REFUSAL.format(name))
        if node["missing_type"] == "Zero":
            raise InvalidCircuitError(f"cannot convert {name} with zero_as_missing")
        # A feature that had no missing value takes one as zero.
        has_missing = node["missing_type"] == "NaN"
        return make_threshold_split(
            node["split_feature"],
            node["threshold"],
            node["default_left"] if has_missing else node["threshold"] >= 0,
            convert_node(node["left_child"], leaf_weights),
            convert_node(node["right_child"], leaf_weights),
        )

    trees = [
        convert_node(tree["tree_structure"], weights[index % len(weights)])
        for index, tree in enumerate(ensemble["tree_info"])
    ]
    sums = sum_trees(builder, trees, features, accepts_missing=True, model_name=name)
    return sums, ensemble["objective"].split()[0]


def _find_missing_leaf(tree: Tree) -> Floats:
    while not isinstance(tree, np.ndarray):
        tree = tree.left if tree.is_missing_left else tree.right
    return tree
