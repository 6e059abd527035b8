"""CatBoost's classifier and regressor, on numeric features."""

import json
import tempfile
from pathlib import Path
from typing import Any

import numpy as np

from keylease._conversion.boosting_libraries import Link, find_link
from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import TO_FLOAT32
from keylease._conversion.step_input import StepInput
from keylease._conversion.trees import MAX_SPLIT_COUNT, Tree, make_threshold_split, sum_trees
from keylease.errors import InvalidCircuitError

# By link, the loss functions that have it.
_LOSS_FUNCTIONS: dict[Link, str] = {
    "identity": "Expectile Huber LogCosh Lq MAE MAPE MultiQuantile MultiRMSE Quantile RMSE",
    "exp": "Poisson Tweedie",
    "sigmoid": "CrossEntropy Logloss",
    "softmax": "MultiClass",
}


def describe_catboost_columns(model: Any) -> tuple[int, list[str] | None]:
    """Return the count of the columns that `model` was fitted on, and their names if any."""
    if not model.is_fitted():
        raise InvalidCircuitError(f"the {type(model).__name__} is not fitted; call its fit method")
    names = list(model.feature_names_)
    # The columns of an array are named by their indexes.
    return len(names), None if names == list(map(str, range(len(names)))) else names


def sum_catboost(builder: CircuitBuilder, model: Any, inputs: StepInput) -> tuple[Features, Link]:
    """Return the scores and their link."""
    name = type(model).__name__
    if (
        model.get_cat_feature_indices()
        or model.get_text_feature_indices()
        or model.get_embedding_feature_indices()
    ):
        raise InvalidCircuitError(
            f"cannot convert {name} with cat_features, text_features or embedding_features; put "
            "an encoder before it"
        )
    loss_function = model.get_all_params()["loss_function"].partition(":")[0]
    link = find_link(model, loss_function, _LOSS_FUNCTIONS)
    split_count = int(model.get_tree_leaf_counts().sum()) - model.tree_count_
    if split_count > MAX_SPLIT_COUNT:
        raise InvalidCircuitError(
            f"cannot convert {name}: its trees have {split_count} splits, but the limit is "
            f"{MAX_SPLIT_COUNT}; lower iterations or depth"
        )
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "model.json")
        model.save_model(str(path), format="json")
        document = json.loads(path.read_bytes())
    columns = document["features_info"]["float_features"]
    scale, bias = document["scale_and_bias"]

    def make_split(split: dict[str, Any], left: Tree, right: Tree) -> Tree:
        column = columns[split["float_feature_index"]]
        is_missing_left = column["nan_value_treatment"] != "AsTrue"
        border = float(np.float32(split["border"]))
        return make_threshold_split(
            column["flat_feature_index"], border, is_missing_left, left, right
        )

    def convert_symmetric_tree(tree: dict[str, Any]) -> Tree:
        """Bit i of a leaf's index is the result of split i."""
        splits = tree["splits"] or []
        level: list[Tree] = list(scale * np.reshape(tree["leaf_values"], (2 ** len(splits), -1)))
        for split in splits:
            level = [make_split(split, *pair) for pair in zip(level[::2], level[1::2], strict=True)]
        return level[0]

    def convert_node(node: dict[str, Any]) -> Tree:
        if "split" not in node:
            return np.ravel(node["value"]) * float(scale)
        return make_split(node["split"], convert_node(node["left"]), convert_node(node["right"]))

    trees = [
        *map(convert_symmetric_tree, document.get("oblivious_trees", ())),
        *map(convert_node, document.get("trees", ())),
    ]
    features = [builder.scale(feature, TO_FLOAT32) for feature in inputs.features]
    sums = sum_trees(builder, trees, features, accepts_missing=True, model_name=name)
    return builder.apply_affine(sums, np.eye(len(sums)), bias), link
