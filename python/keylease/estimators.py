"""Conversion of fitted scikit-learn models to circuits."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from keylease._records import Floats, Records
from keylease.circuit import DEFAULT_MAX_ERROR, Circuit
from keylease.errors import InvalidCircuitError
from keylease.values import DEFAULT_MARGIN, Input, sigmoid

_TRANSFORMERS = (
    "IncrementalPCA",
    "MaxAbsScaler",
    "MinMaxScaler",
    "PCA",
    "RobustScaler",
    "StandardScaler",
    "TruncatedSVD",
)
_REGRESSORS = (
    "ElasticNet",
    "ElasticNetCV",
    "Lasso",
    "LassoCV",
    "LinearRegression",
    "Ridge",
    "RidgeCV",
)
_CLASSIFIERS = ("LogisticRegression", "LogisticRegressionCV")

# The fraction of `max_error` by which the model may differ from its affine form.
_CONVERSION_TOLERANCE = 0.001
_CHECK_RECORD_COUNT = 64


def convert_sklearn(
    model: Any,
    name: str,
    *,
    samples: "Records | None" = None,
    margin: float = DEFAULT_MARGIN,
    minimum: ArrayLike | None = None,
    maximum: ArrayLike | None = None,
    max_error: float = DEFAULT_MAX_ERROR,
    logits: bool = False,
) -> Circuit:
    """Convert a fitted linear or logistic regression, PCA or scaler, or a pipeline of them.

    All steps fold into one matrix product on the input "x". The output is "probability" (of
    `model.classes_[1]`), "logit", "prediction" or "transformed".

    Args:
        model: The estimator. If it was fitted on a data frame, columns are matched by name.
        name: The circuit's name.
        samples: Records from which the input ranges are taken, widened by `margin`.
        margin: The fraction of each column's observed width to add at each end.
        minimum: With `maximum`, the input ranges, instead of `samples`.
        maximum: One number, or one per feature.
        max_error: The largest absolute error that the circuit may have.
        logits: Returns a classifier's `decision_function`. Required for more than two classes.
    """
    steps = list(_list_steps(model))
    _check_steps(steps)
    features = _declare_features(model, samples, margin, minimum, maximum)
    final_name = type(steps[-1]).__name__ if steps else ""
    if final_name in _CLASSIFIERS:
        method, output_name = model.decision_function, "logit"
    elif final_name in _REGRESSORS:
        method, output_name = model.predict, "prediction"
    else:
        method, output_name = model.transform, "transformed"
    weights, bias = _extract_affine_map(
        lambda records: _call_model(model, method, records), features, max_error
    )
    output = features.apply_affine(weights, bias)
    if output_name == "logit" and not logits:
        if len(output) > 1:
            raise InvalidCircuitError(
                f"the model has {len(output)} classes, and circuits have no softmax; "
                "pass logits=True and apply softmax after decryption"
            )
        # Fitted with a softmax over two classes, a model's probability is sigmoid(2 * logit).
        is_multinomial = getattr(steps[-1], "multi_class", None) == "multinomial"
        output, output_name = sigmoid(2 * output if is_multinomial else output), "probability"
    return Circuit.from_outputs(name, {output_name: output}, max_error=max_error)


def _list_steps(model: Any) -> Iterator[Any]:
    """Yield the estimators inside pipelines and column transformers."""
    class_name = type(model).__name__
    if class_name == "Pipeline":
        members = [step for _, step in model.steps]
    elif class_name == "ColumnTransformer":
        members = [step for _, step, _ in model.transformers] + [model.remainder]
    else:
        yield model
        return
    for member in members:
        if member is not None and not isinstance(member, str):
            yield from _list_steps(member)


def _check_steps(steps: Sequence[Any]) -> None:
    supported_names = _TRANSFORMERS + _REGRESSORS + _CLASSIFIERS
    for step in steps:
        class_name = type(step).__name__
        if class_name not in supported_names or not type(step).__module__.startswith("sklearn."):
            raise InvalidCircuitError(
                f"cannot convert {class_name}; supported are {', '.join(supported_names)}, "
                "alone or in a Pipeline or ColumnTransformer"
            )
        if getattr(step, "clip", False):
            raise InvalidCircuitError(f"{class_name} with clip=True is not affine")


def _get_feature_source(model: Any) -> Any:
    """Return `model`, or its first estimator if it is a pipeline that starts with "passthrough"."""
    for candidate in (model, next(_list_steps(model), None)):
        if hasattr(candidate, "n_features_in_"):
            return candidate
    raise InvalidCircuitError("model is not fitted; call its fit method first")


def _declare_features(
    model: Any,
    samples: "Records | None",
    margin: float,
    minimum: ArrayLike | None,
    maximum: ArrayLike | None,
) -> Input:
    source = _get_feature_source(model)
    columns = getattr(source, "feature_names_in_", None)
    if samples is not None and minimum is None and maximum is None:
        features = Input.from_samples("x", samples, margin=margin, columns=columns)
    elif samples is None and minimum is not None and maximum is not None:
        features = Input(
            "x", source.n_features_in_, minimum=minimum, maximum=maximum, columns=columns
        )
    else:
        raise InvalidCircuitError("pass either samples, or both minimum and maximum")
    for size in (features.minimum.size, features.maximum.size):
        if size != source.n_features_in_ and (size != 1 or samples is not None):
            raise InvalidCircuitError(
                f"the ranges have {size} columns, expected {source.n_features_in_}"
            )
    return features


def _call_model(model: Any, method: Callable[[Any], Any], records: Floats) -> Floats:
    source = _get_feature_source(model)
    if hasattr(source, "feature_names_in_"):
        import pandas as pd

        outputs = method(pd.DataFrame(records, columns=source.feature_names_in_))
    else:
        # Steps with copy=False overwrite their argument.
        outputs = method(records.copy())
    return np.asarray(outputs, np.float64).reshape(len(records), -1)


def _extract_affine_map(
    function: Callable[[Floats], Floats], features: Input, max_error: float
) -> tuple[Floats, Floats]:
    """Return the weights and bias of `function`, from its values across the input ranges.

    Evaluating the model itself honours every option of every step, with no formula repeated here.
    """
    center = np.broadcast_to((features.minimum + features.maximum) / 2, len(features))
    radius = np.broadcast_to((features.maximum - features.minimum) / 2, len(features))
    probes = center + np.diag(np.where(radius > 0, radius, 1))
    outputs = function(np.vstack([center, probes]))
    weights = (outputs[1:] - outputs[0]).T / (np.diag(probes) - center)
    bias = outputs[0] - weights @ center
    offsets = np.random.default_rng(0).uniform(-1, 1, (_CHECK_RECORD_COUNT, len(features)))
    records = center + offsets * radius
    deviation = np.abs(function(records) - (records @ weights.T + bias)).max()
    if not deviation <= _CONVERSION_TOLERANCE * max_error:
        raise InvalidCircuitError(
            f"the model differs from an affine map by {deviation:.3g}, which is too much for "
            f"max_error {max_error}"
        )
    return weights, bias
