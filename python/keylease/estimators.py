"""Conversion of fitted scikit-learn models to circuits."""

import json
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from keylease._constants import convert_constant
from keylease._numbers import Floats, convert_numbers
from keylease._records import Records, check_positional_labels
from keylease._tables import match_columns, open_table
from keylease.circuit import DEFAULT_MAX_ERROR, Circuit
from keylease.errors import InvalidCircuitError
from keylease.functions import sigmoid
from keylease.inputs import DEFAULT_MARGIN, Input, estimate_ranges
from keylease.values import ConstantLike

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

# The fraction of `max_error` by which the circuit may differ from the model on the check records.
_CONVERSION_TOLERANCE = 0.001
_CHECK_RECORD_COUNT = 64
# The range of a dropped column that stays in the records because they are matched by position.
_DROPPED_COLUMN_BOUND = 1e18


@dataclass(frozen=True)
class _Features:
    """The columns that a model was fitted on.

    Attributes:
        names: None if the model was fitted on an array.
        used_indexes: Those that a leading `ColumnTransformer` does not drop, in ascending order.
    """

    count: int
    names: list[str] | None
    used_indexes: list[int]

    def get_used_names(self) -> list[str] | None:
        return None if self.names is None else [self.names[index] for index in self.used_indexes]

    def pad_columns(self, used_columns: Floats, fill_value: float) -> Floats:
        """Return `used_columns` with `fill_value` in the position of each dropped column."""
        padded = np.full((*used_columns.shape[:-1], self.count), fill_value, np.float64)
        padded[..., self.used_indexes] = used_columns
        return padded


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
    """Convert a fitted linear or logistic regression, PCA or scaler, or a pipeline of them.

    All steps fold into one matrix product on the input "x". The output is "probability" (of
    `model.classes_[1]`), "logit", "prediction" or "transformed".

    Args:
        model: The estimator. If it was fitted on a data frame, columns are matched by name,
            and those that the model drops are not inputs.
        name: The circuit's name.
        samples: Records from which the input ranges are taken, widened by `margin`.
        margin: The fraction of each column's observed width to add at each end.
        minimum: With `maximum`, the input ranges, instead of `samples`.
        maximum: One number, or one per feature.
        max_error: The largest absolute error that the circuit may have.
        logits: Returns a classifier's `decision_function`. Required for more than two classes.
    """
    steps = list(_list_steps(model))
    features = _describe_features(model)
    lower, upper = _get_ranges(features, samples, margin, minimum, maximum)
    final_name = type(steps[-1]).__name__ if steps else ""
    if final_name in _CLASSIFIERS:
        method, output_name = model.decision_function, "logit"
    elif final_name in _REGRESSORS:
        method, output_name = model.predict, "prediction"
    else:
        method, output_name = model.transform, "transformed"
    weights, bias = _extract_affine_map(
        lambda records: _call_model(method, features, records), lower, upper
    )
    records = circuit_records = _make_check_records(lower, upper, weights)
    if features.names is None:
        weights = features.pad_columns(weights, 0)
        lower = features.pad_columns(lower, -_DROPPED_COLUMN_BOUND)
        upper = features.pad_columns(upper, _DROPPED_COLUMN_BOUND)
        circuit_records = features.pad_columns(records, 0)
    x = Input("x", minimum=lower, maximum=upper, columns=features.get_used_names())
    output = x.apply_affine(weights, bias)
    # The sigmoid's saturation would hide a deviation, so the affine map is compared by itself too.
    deviations = _call_model(method, features, records) - (circuit_records @ weights.T + bias)
    if output_name == "logit" and not logits:
        if len(output) > 1:
            raise InvalidCircuitError(
                f"the model has {len(output)} classes, and circuits have no softmax; "
                "pass logits=True and apply softmax after decryption"
            )
        # Fitted with a softmax over two classes, a model's probability is sigmoid(2 * logit).
        is_multinomial = getattr(steps[-1], "multi_class", None) == "multinomial"
        output, output_name = sigmoid(2 * output if is_multinomial else output), "probability"
    circuit = Circuit.from_outputs(name, {output_name: output}, max_error=max_error)
    if output_name == "probability":
        expected = _call_model(model.predict_proba, features, records)[:, 1:]
        deviations = np.hstack(
            [deviations, circuit.evaluate(circuit_records)[output_name] - expected]
        )
    return _charge_deviation(circuit, float(np.abs(deviations).max()), len(lower), max_error)


def _is_sklearn_class(model: Any, *class_names: str) -> bool:
    """A subclass may override any method, so the class must be scikit-learn's own."""
    model_class = type(model)
    return model_class.__name__ in class_names and model_class.__module__.startswith("sklearn.")


def _is_passthrough(step: Any) -> bool:
    is_identity = _is_sklearn_class(step, "FunctionTransformer") and step.func is None
    return step is None or step == "passthrough" or is_identity


def _list_steps(model: Any) -> Iterator[Any]:
    """Yield the estimators inside pipelines and column transformers, and refuse unknown ones."""
    class_name = type(model).__name__
    supported_names = _TRANSFORMERS + _REGRESSORS + _CLASSIFIERS
    if _is_sklearn_class(model, "Pipeline"):
        members = [step for _, step in model.steps]
    elif _is_sklearn_class(model, "ColumnTransformer"):
        members = [step for _, step, _ in getattr(model, "transformers_", [])]
    elif not _is_sklearn_class(model, *supported_names):
        raise InvalidCircuitError(
            f"cannot convert {class_name} of module {type(model).__module__}; supported are "
            f"scikit-learn's {', '.join(supported_names)}, alone or in a Pipeline or "
            "ColumnTransformer, and no subclass of them"
        )
    elif getattr(model, "clip", False):
        raise InvalidCircuitError(f"{class_name} with clip=True is not affine")
    else:
        members = []
        yield model
    for member in members:
        if member != "drop" and not _is_passthrough(member):
            yield from _list_steps(member)


def _get_first_step(model: Any) -> Any:
    """Return the estimator that receives the model's input, or None if there is none."""
    if not _is_sklearn_class(model, "Pipeline"):
        return None if _is_passthrough(model) else model
    first_steps = (_get_first_step(step) for _, step in model.steps)
    return next((step for step in first_steps if step is not None), None)


def _list_used_indexes(model: Any, indexes: Sequence[int]) -> set[int]:
    """Return those of `indexes`, one per input column of `model`, that it does not drop."""
    step = _get_first_step(model)
    if not _is_sklearn_class(step, "ColumnTransformer"):
        return set() if step == "drop" else set(indexes)
    # It resolves names, masks, slices and callables. No public attribute does.
    positions = step._transformer_to_input_indices
    return set().union(
        *(
            _list_used_indexes(member, [indexes[position] for position in positions[name]])
            for name, member, _ in step.transformers_
            if positions[name]
        )
    )


def _describe_features(model: Any) -> _Features:
    step = _get_first_step(model)
    if not hasattr(step, "n_features_in_"):
        raise InvalidCircuitError("model is not fitted; call its fit method first")
    names = list(step.feature_names_in_) if hasattr(step, "feature_names_in_") else None
    used_indexes = _list_used_indexes(step, range(step.n_features_in_))
    return _Features(step.n_features_in_, names, sorted(used_indexes))


def _get_ranges(
    features: _Features,
    samples: "Records | None",
    margin: float,
    minimum: "ConstantLike | None",
    maximum: "ConstantLike | None",
) -> tuple[Floats, Floats]:
    """Return the minimum and maximum of each used column."""
    if samples is not None and minimum is None and maximum is None:
        return estimate_ranges(_read_samples(features, samples), margin)
    if samples is not None or minimum is None or maximum is None:
        raise InvalidCircuitError("pass either samples, or both minimum and maximum")
    return _read_bound(features, minimum, "minimum"), _read_bound(features, maximum, "maximum")


def _check_column_count(features: _Features, column_count: int) -> None:
    if column_count != features.count:
        raise InvalidCircuitError(
            f"the ranges have {column_count} columns, expected {features.count}"
        )


def _read_samples(features: _Features, samples: Records) -> Floats:
    table = open_table(samples, "samples")
    if table is None:
        matrix = np.atleast_1d(convert_numbers(samples, "samples"))
        _check_column_count(features, matrix.shape[-1])
        return matrix[..., features.used_indexes]
    if (names := features.get_used_names()) is not None:
        return table.read_columns(match_columns(names, table.column_labels, "samples"))
    _check_column_count(features, len(table.column_labels))
    check_positional_labels({"samples": table.column_labels})
    return table.read_columns(features.used_indexes)


def _read_bound(features: _Features, source: ConstantLike, description: str) -> Floats:
    constant = convert_constant(source, description, columns=features.get_used_names())
    bound = constant.align(features.get_used_names())
    if constant.get_names(-1) is None and bound.size != 1:
        _check_column_count(features, bound.size)
        return bound[features.used_indexes]
    return np.broadcast_to(bound, len(features.used_indexes))


def _call_model(method: Callable[[Any], Any], features: _Features, records: Floats) -> Floats:
    """Call `method` on a copy of `records`, which have the used columns."""
    arguments: Any = features.pad_columns(records, 0)
    if features.names is not None:
        import pandas as pd

        arguments = pd.DataFrame(arguments, columns=features.names)
    return np.asarray(method(arguments), np.float64).reshape(len(records), -1)


def _extract_affine_map(
    function: Callable[[Floats], Floats], lower: Floats, upper: Floats
) -> tuple[Floats, Floats]:
    """Return the weights and bias of `function`, from its values across the input ranges.

    Evaluating the model itself honours every option of every step, with no formula repeated here.
    """
    center, radius = (lower + upper) / 2, (upper - lower) / 2
    probes = center + np.diag(np.where(radius > 0, radius, 1))
    outputs = function(np.vstack([center, probes]))
    weights = (outputs[1:] - outputs[0]).T / (np.diag(probes) - center)
    return weights, outputs[0] - weights @ center


def _make_check_records(lower: Floats, upper: Floats, weights: Floats) -> Floats:
    """Return random records, and records across the whole range of the first output."""
    random_offsets = np.random.default_rng(0).uniform(-1, 1, (_CHECK_RECORD_COUNT, len(lower)))
    diagonal_offsets = np.outer(np.linspace(-1, 1, _CHECK_RECORD_COUNT), np.sign(weights[0]))
    return (lower + upper) / 2 + np.vstack([random_offsets, diagonal_offsets]) * (upper - lower) / 2


def _charge_deviation(
    circuit: Circuit, deviation: float, column_count: int, max_error: float
) -> Circuit:
    """Return `circuit` with a stated bound that includes its deviation from the model."""
    tolerance = _CONVERSION_TOLERANCE * max_error
    if not deviation <= tolerance:
        raise InvalidCircuitError(
            f"the circuit differs from the model by {deviation:.3g}, which is too much for "
            f"max_error {max_error}"
        )
    # Rounding errors of the weights partly cancel in a random record, but add up in a corner.
    source_error = max(tolerance, 4 * column_count**0.5 * deviation)
    return Circuit(json.dumps(json.loads(circuit.json_text) | {"source_error": source_error}))
