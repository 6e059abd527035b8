"""Conversion of fitted scikit-learn and Cox models to circuits."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, remove_link
from keylease._conversion.columns import Columns
from keylease._conversion.sklearn_models import Method, convert_model, get_class_name
from keylease._conversion.sklearn_transformers import convert_to_dense
from keylease._records import Records
from keylease.circuit import DEFAULT_MAX_ERROR, Circuit
from keylease.errors import InvalidCircuitError
from keylease.inputs import DEFAULT_MARGIN
from keylease.values import ConstantLike


def convert_sklearn(
    model: Any,
    name: str,
    *,
    samples: "Records | None" = None,
    margin: float = DEFAULT_MARGIN,
    minimum: "ConstantLike | None" = None,
    maximum: "ConstantLike | None" = None,
    max_error: float = DEFAULT_MAX_ERROR,
    logits: bool = False,
) -> Circuit:
    """Convert a fitted estimator or pipeline of the classes that docs/models.md lists.

    The input "x" takes the model's own raw records. The output is "probability" (of
    `model.classes_[1]`, or of each of three or more classes), "logit" (the `decision_function`),
    "prediction" or "transformed".

    Args:
        model: The estimator. If it was fitted on a data frame, columns are matched by name,
            and those that a `ColumnTransformer` drops are not inputs.
        name: The circuit's name.
        samples: Records from which the input ranges are taken, widened by `margin`. Categories
            and the features of trees need no range.
        margin: The fraction of each column's observed width to add at each end.
        minimum: With `maximum`, the input ranges, instead of `samples`.
        maximum: One number, or one per column.
        max_error: The largest absolute error that the circuit may have.
        logits: Returns a classifier's scores before the sigmoid or softmax, or the logarithm of
            a partial hazard.
    """
    column_count, names = _describe_columns(model)
    builder = CircuitBuilder(Columns(column_count, names, samples, margin, minimum, maximum))
    method, attribute, output_name = _select_method(model, logits)
    features = convert_model(builder, model, builder.list_columns(), method)
    is_binary = method == "predict_proba" and len(features) == 2
    output = builder.encrypt(features[1:] if is_binary else features)

    def call_model(columns: list[list[Any]]) -> list[Any]:
        records: Any
        if names is None:
            has_text = any(isinstance(cell, str) for column in columns for cell in column)
            records = np.array(columns, object if has_text else np.float64).T
        else:
            import pandas as pd

            records = pd.DataFrame(dict(zip(names, columns, strict=True)))
        return [convert_to_dense(getattr(model, attribute)(records))]

    final_outputs = {"logit": remove_link(output)} if logits and method == "predict_proba" else None
    return builder.build(name, {output_name: output}, call_model, max_error, final_outputs)


def _select_method(model: Any, logits: bool) -> tuple[Method, str, str]:
    """Return the method to convert, the model's name for it, and the output's name."""
    if get_class_name(model) == "CoxPHFitter":
        if logits:
            return "decision_function", "predict_log_partial_hazard", "logit"
        return "predict", "predict_partial_hazard", "prediction"
    if hasattr(model, "predict_proba") and not (logits and hasattr(model, "decision_function")):
        return "predict_proba", "predict_proba", "probability"
    if hasattr(model, "decision_function"):
        return "decision_function", "decision_function", "logit"
    if hasattr(model, "predict"):
        return "predict", "predict", "prediction"
    return "transform", "transform", "transformed"


def _describe_columns(model: Any) -> tuple[int, Sequence[str] | None]:
    """Return the count of the columns that `model` was fitted on, and their names if any."""
    if get_class_name(model) == "CoxPHFitter" and hasattr(model, "params_"):
        return len(model.params_), list(model.params_.index)
    if hasattr(model, "n_features_in_"):
        names = getattr(model, "feature_names_in_", None)
        return model.n_features_in_, None if names is None else list(map(str, names))
    for _, step in getattr(model, "steps", ()):
        if step is not None and step != "passthrough":
            return _describe_columns(step)
    raise InvalidCircuitError(
        f"the {type(model).__name__} is not fitted, or is no estimator; call its fit method first"
    )
