"""scikit-learn's trees, forests and boosting."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.containers import convert_to_dense, is_sparse
from keylease._conversion.features import TO_FLOAT32, ColumnFeature, Feature, is_nan
from keylease._conversion.median_tree import TreeSizeError, build_median_tree
from keylease._conversion.sklearn_transformers import encode_categories
from keylease._conversion.step_input import StepInput
from keylease._conversion.trees import Tree, make_category_split, make_threshold_split, sum_trees
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError
from keylease.values import Node, Value


def average_forest(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Return the predictions of a tree or forest, or the probabilities of its classes."""
    members = getattr(model, "estimators_", [model])
    is_classifier = hasattr(model, "classes_")
    is_binary = is_classifier and len(model.classes_) == 2

    def convert_leaf(value: Floats) -> Floats:
        outputs = (value[0] / value[0].sum() if is_classifier else value[:, 0]) / len(members)
        return outputs[1:] if is_binary else outputs

    trees = [_convert_tree(member, convert_leaf) for member in members]
    sums = _sum_float32_trees(builder, model, trees, inputs)
    return builder.add_complement(sums[0]) if is_binary else sums


def sum_gradient_boosting(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Return the sums before the link function."""
    if model.init not in (None, "zero"):
        raise InvalidCircuitError(f"cannot convert {type(model).__name__} with an init estimator")
    baseline = model._raw_predict_init(np.zeros((1, len(inputs.features))))[0]
    weights = model.learning_rate * np.eye(len(baseline))
    trees = [
        _convert_tree(member, weights[output].__mul__)
        for stage in model.estimators_
        for output, member in enumerate(stage)
    ]
    return _sum_float32_trees(builder, model, [baseline, *trees], inputs)


def sum_adaptive_boosting(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Return the `decision_function` of an AdaBoostClassifier: the weighted votes of its trees."""
    member_class = type(model.estimators_[0])
    is_tree = hasattr(model.estimators_[0], "tree_") and member_class.__module__.startswith(
        "sklearn."
    )
    if not is_tree or getattr(model, "algorithm", "") == "SAMME.R":
        raise InvalidCircuitError("cannot convert AdaBoostClassifier unless it is SAMME on trees")
    class_count = model.n_classes_
    votes = np.where(np.eye(class_count), 1, -1 / (class_count - 1))
    if class_count == 2:
        votes = np.diff(votes)

    def convert_member(member: Any, weight: float) -> Tree:
        return _convert_tree(member, lambda value: weight * votes[np.argmax(value)])

    weights = model.estimator_weights_ / model.estimator_weights_.sum()
    trees = list(map(convert_member, model.estimators_, weights))
    return _sum_float32_trees(builder, model, trees, inputs)


def compute_weighted_median(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Return the predictions of an AdaBoostRegressor."""
    member = model.estimators_[0]
    if not (hasattr(member, "tree_") and type(member).__module__.startswith("sklearn.")):
        raise InvalidCircuitError(
            f"cannot convert AdaBoostRegressor of {type(member).__name__}, which is no tree of "
            "scikit-learn"
        )
    # After an early stop, there are more weights than trees.
    weights = model.estimator_weights_[: len(model.estimators_)]
    features = [builder.scale(feature, TO_FLOAT32) for feature in inputs.features]

    def sum_members(trees: list[Tree]) -> Features:
        name = type(model).__name__
        return sum_trees(builder, trees, features, accepts_missing=False, model_name=name)

    try:
        return sum_members([build_median_tree(model.estimators_, weights)])
    except TreeSizeError:
        # With equal weights, sums tie with half of the total, and scikit-learn's rounding decides.
        if weights.min() <= 0 or len(set(weights)) < len(weights):
            raise

    def convert_member(member: Any, unit_vector: Floats) -> Tree:
        return _convert_tree(member, lambda value: value[0] * unit_vector)

    # The client takes the median of all trees' predictions.
    predictions = sum_members(list(map(convert_member, model.estimators_, np.eye(len(weights)))))
    fields: dict[str, object] = {"weights": weights.tolist()}
    return builder.apply(
        lambda x: Value(Node("weighted_median", (x.node,), 1, fields)), predictions
    )


def sum_histogram_boosting(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Return the sums before the link function."""
    features = inputs.features
    if getattr(model, "_preprocessor", None) is not None:
        # The trees read the encoded categorical features first.
        encoder = model._preprocessor.named_transformers_["encoder"]
        categorical = [features[index] for index in np.flatnonzero(model.is_categorical_).tolist()]
        numeric = [features[index] for index in np.flatnonzero(~model.is_categorical_).tolist()]
        features = [*encode_categories(builder, encoder, StepInput(categorical)), *numeric]
    elif model.is_categorical_ is not None:
        raise InvalidCircuitError(
            f"cannot convert the categorical_features of this release's {type(model).__name__}"
        )
    baseline = np.ravel(model._baseline_prediction)

    def convert_node(predictor: Any, weights: Floats, index: int) -> Tree:
        node = predictor.nodes[index]
        if node["is_leaf"]:
            return weights * float(node["value"])
        children = [convert_node(predictor, weights, node[side]) for side in ("left", "right")]
        feature_index, is_missing_left = int(node["feature_idx"]), bool(node["missing_go_to_left"])
        if not node["is_categorical"]:
            return make_threshold_split(
                feature_index, node["num_threshold"], is_missing_left, *children
            )
        words = predictor.raw_left_cat_bitsets[node["bitset_idx"]].astype("<u4")
        categories = np.flatnonzero(np.unpackbits(words.view(np.uint8), bitorder="little"))
        return make_category_split(
            feature_index, categories.astype(float), is_missing_left, *children
        )

    trees = [
        convert_node(predictor, weights, 0)
        for stage in model._predictors
        for predictor, weights in zip(stage, np.eye(len(baseline)), strict=True)
    ]
    return sum_trees(
        builder, [baseline, *trees], features, accepts_missing=True, model_name=type(model).__name__
    )


def _convert_tree(model: Any, convert_leaf: Callable[[Any], Floats], index: int = 0) -> Tree:
    tree = model.tree_
    if tree.children_left[index] < 0:
        return np.ravel(convert_leaf(tree.value[index]))
    return make_threshold_split(
        tree.feature[index],
        tree.threshold[index],
        bool(tree.missing_go_to_left[index]),
        _convert_tree(model, convert_leaf, tree.children_left[index]),
        _convert_tree(model, convert_leaf, tree.children_right[index]),
    )


def allows_missing_values(model: Any) -> bool:
    """Return the estimator's tag `allow_nan`, which scikit-learn 1.6 moved."""
    if hasattr(model, "__sklearn_tags__"):
        return bool(model.__sklearn_tags__().input_tags.allow_nan)
    return bool(model._get_tags()["allow_nan"])


def _sum_float32_trees(
    builder: CircuitBuilder, model: Any, trees: Sequence[Tree], inputs: StepInput
) -> Features:
    features = [builder.scale(feature, TO_FLOAT32) for feature in inputs.features]
    accepts_missing = allows_missing_values(model) and not is_sparse(inputs.records)
    # A forest that never saw a missing value would take one too, but only by a guess.
    if accepts_missing and not _may_have_missing_values(builder, inputs):
        features = list(map(_reject_missing_cell, features))
    return sum_trees(
        builder, trees, features, accepts_missing=accepts_missing, model_name=type(model).__name__
    )


def _may_have_missing_values(builder: CircuitBuilder, inputs: StepInput) -> bool:
    columns = builder.input.columns
    if columns.samples is None or inputs.records is None:
        return True
    if np.isnan(convert_to_dense(inputs.records)).any():
        return True
    # `inputs.records` may be a subset of the samples.
    indexes = {
        feature.column_index
        for feature in inputs.features
        if isinstance(feature, ColumnFeature) and not feature.codes and is_nan(feature.missing)
    }
    indexes &= columns.list_sampled_columns()
    return bool(indexes and np.isnan(columns.read_samples(sorted(indexes))).any())


def _reject_missing_cell(feature: Feature) -> Feature:
    if isinstance(feature, ColumnFeature) and is_nan(feature.missing):
        return replace(feature, missing=None)
    return feature
