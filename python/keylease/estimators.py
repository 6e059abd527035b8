"""Conversion of fitted scikit-learn and Cox models to circuits."""

import contextlib
import json
from collections.abc import Sequence
from typing import Any

import numpy as np

from keylease._conversion import comparison
from keylease._conversion.builder import LINK_OPERATIONS, CircuitBuilder, remove_link
from keylease._conversion.catboost_models import describe_catboost_columns
from keylease._conversion.columns import Columns, find_sample_names
from keylease._conversion.containers import (
    convert_to_array,
    get_float_type,
    list_container_names,
    list_dtypes,
    select_rows,
)
from keylease._conversion.features import ColumnFeature
from keylease._conversion.model_input import ModelInput
from keylease._conversion.native_boosters import adapt_booster
from keylease._conversion.samples import arrange_samples, make_records, make_similar_records
from keylease._conversion.sklearn_models import Method, convert_model, get_class_name, get_delegate
from keylease._conversion.statsmodels_results import StatsmodelsEstimator, is_statsmodels_object
from keylease._conversion.step_input import StepInput
from keylease._numbers import Floats, is_instance_of
from keylease._records import Records, check_positional_labels
from keylease.circuit import Circuit, LinkOwner
from keylease.errors import InvalidCircuitError
from keylease.inputs import DEFAULT_MARGIN
from keylease.values import ConstantLike, sort_topologically


def convert_sklearn(
    model: Any,
    name: str,
    *,
    samples: "Records | None" = None,
    margin: float = DEFAULT_MARGIN,
    minimum: "ConstantLike | None" = None,
    maximum: "ConstantLike | None" = None,
    max_error: float | None = None,
    logits: bool = False,
    link: LinkOwner = "client",
) -> Circuit:
    """Convert a fitted estimator or pipeline of the classes that docs/models.md lists.

    The input "x" takes the model's own raw records. The output is "probability" (of
    `model.classes_[1]`, or of each of three or more classes), "logit" (the `decision_function`),
    "prediction" or "transformed".

    Args:
        model: The estimator. If it was fitted on a data frame, columns are matched by name,
            and those that a `ColumnTransformer` drops are not inputs. Otherwise they take the
            names of a table of `samples`, in that order.
        name: The circuit's name.
        samples: Records from which the input ranges are taken, widened by `margin`. Categories
            and the features of trees need no range. The circuit computes what the model does on
            records of their container and dtype, and is compared with the model on them.
            Required for an XGBoost model, unless it or the steps before it exclude a sparse matrix.
        margin: The fraction of each column's observed width to add at each end.
        minimum: With `maximum`, the input ranges, instead of `samples`. A client enforces them
            in every column of numbers, also for trees.
        maximum: One number, or one per column.
        max_error: The largest absolute error that the circuit may have. The default is 0.001, or
            what the model's float32 rounding requires: up to 0.01, or 1% of the outputs' spread.
        logits: Returns a classifier's scores before the sigmoid or softmax, or a regressor's
            before its exponential or sigmoid, such as the logarithm of a partial hazard.
        link: Who applies the final sigmoid, softmax or exponential. The client does so after
            decryption, which is faster, and shows the scores to the holder of the secret.
    """
    model = adapt_booster(model)
    if is_statsmodels_object(model):
        model = StatsmodelsEstimator(model, logits=logits)
    column_count, names = _describe_columns(model)
    is_positional = names is None
    if names is None and (names := find_sample_names(samples, column_count)):
        check_positional_labels({"samples": list(names)})
    columns = Columns(
        column_count, names, samples, margin, minimum, maximum, has_positional_model=is_positional
    )
    method, attribute, output_name = _select_method(model, logits)
    # The operation that `logits` removes from the outputs of `method`.
    omitted_link = None
    can_omit_exponential = False

    def convert(records: Any) -> tuple[Circuit, CircuitBuilder]:
        nonlocal omitted_link, can_omit_exponential
        builder = CircuitBuilder(columns)
        dtypes = [np.float64] * column_count if records is None else list_dtypes(records)
        builder.input.dtypes, builder.input.records = dtypes, records
        if records is not None:
            builder.input.container_names = list_container_names(records)
        cells = [ColumnFeature(index, get_float_type(dtype)) for index, dtype in enumerate(dtypes)]
        features = convert_model(builder, model, StepInput(cells, records), method)
        is_binary = method == "predict_proba" and len(features) == 2
        output = builder.encrypt(features[1:] if is_binary else features)
        outputs = {output_name: output}
        has_link = any(
            node.operation in LINK_OPERATIONS for node in sort_topologically([output.node])
        )
        if logits and (method == "predict_proba" or (method == "predict" and has_link)):
            outputs, omitted_link = {"logit": remove_link(output)}, output.node.operation
        can_omit_exponential = not logits and (method, output.node.operation) == ("predict", "exp")
        circuit = builder.build(name, outputs, max_error, link)
        if "probability" in outputs and output.node.operation not in ("sigmoid", "softmax"):
            # The compiler cannot prove this range for every sum or quotient.
            ranges = {"output_ranges": {"probability": [0, 1]}}
            circuit = Circuit(json.dumps(json.loads(circuit.json_text) | ranges))
        return circuit, builder

    def compare(outputs: list[Floats], records: Any) -> list[Floats]:
        expected = convert_to_array(comparison.call_model(getattr(model, attribute), records))
        if omitted_link == "exp":
            return [_subtract_logarithms(outputs[0], expected)]
        if omitted_link and method == "predict":
            pairs = np.column_stack([1 - expected.ravel(), expected.ravel()])
            return [_subtract_logits(outputs[0].reshape(-1, 1), pairs)]
        if omitted_link:
            return [_subtract_logits(outputs[0], expected)]
        is_binary = method == "predict_proba" and expected.shape[1:] == (2,)
        expected = expected[:, 1] if is_binary else expected
        return [comparison.subtract_output(outputs[0], expected.astype(np.float64))]

    def convert_and_compare(records: Any) -> Circuit:
        circuit, builder = convert(records)

        def generate(has_missing_cells: bool) -> Any:
            cells = builder.input.make_check_records(has_missing_cells=has_missing_cells)
            return make_similar_records(cells, records)

        measurements = {
            "generated records": comparison.measure_generated_deviation(circuit, generate, compare)
        }
        if samples is not None:
            measurements["samples"] = comparison.measure_deviation(circuit, records, compare)
        return comparison.add_source_error(
            circuit,
            builder,
            measurements,
            max_error,
            follows_record_dtype=True,
            can_omit_exponential=can_omit_exponential,
        )

    def check_container_is_determined(records: Any) -> None:
        """Refuse if a sparse form of the numeric `records` would reach a zero-sensitive step."""
        from scipy.sparse import csr_matrix

        check_sparse_records(records, csr_matrix(convert_to_array(records)))
        # A step that selects columns by name rejects a matrix, but takes this frame.
        if is_instance_of(records, "pandas", "DataFrame"):
            import pandas as pd

            dtypes = {label: pd.SparseDtype(dtype, 0) for label, dtype in records.dtypes.items()}
            check_sparse_records(records, records.astype(dtypes))
            # A step that rejects sparse records may read other columns, which may be dense.
            for indexes in draft_builder.zero_sensitive_columns:
                if 0 < len(indexes) < column_count:
                    subset = {label: dtypes[label] for label in records.columns[sorted(indexes)]}
                    check_sparse_records(records, records.astype(subset))

    def check_sparse_records(records: Any, sparse_records: Any) -> None:
        try:
            comparison.call_model(getattr(model, attribute), sparse_records)
        except comparison.ModelError:
            # A step rejects this container, so the model was not fitted on one.
            return
        steps = convert(records)[1].zero_sensitive_steps
        # A step may return the same container for both.
        with contextlib.suppress(InvalidCircuitError):
            dense_steps = convert(sparse_records)[1].zero_sensitive_steps
            steps = [step for step in steps if step not in dense_steps]
        if steps:
            raise InvalidCircuitError(
                f"cannot convert {type(steps[0]).__name__} without samples: it may have been "
                "fitted on a sparse matrix, whose zeros it reads as missing values; pass samples "
                "in the container on which it was fitted"
            )

    if len(columns.list_sampled_columns()) == column_count:
        # The samples may include records that the model rejects, which the code below leaves out.
        with contextlib.suppress(comparison.ModelError):
            return convert_and_compare(_label_array(arrange_samples(columns), names))
    # A conversion for float64 records tells which records are valid.
    draft, draft_builder = convert(None)
    generated = draft_builder.input.make_check_records(has_missing_cells=False)
    if samples is None:
        records = make_records(generated, _infer_dtypes(draft_builder.input), names)
        # Names do not exclude a sparse matrix: scikit-learn makes one of a frame of sparse columns.
        if draft_builder.zero_sensitive_steps and convert_to_array(records).dtype != object:
            check_container_is_determined(records)
        return convert_and_compare(records)
    records = _label_array(arrange_samples(columns, generated), names)
    valid_rows = comparison.list_valid_rows(draft, records)
    return convert_and_compare(select_rows(records, valid_rows) if valid_rows else records)


def _infer_dtypes(model_input: ModelInput) -> list[Any]:
    """Return each column's dtype as far as the fitted steps show it, and else float64."""
    columns = model_input.columns
    dtypes: list[Any] = [np.float64] * columns.count
    # An array has one dtype.
    is_float32_array = columns.names is None and model_input.float32_columns
    for index in range(columns.count) if is_float32_array else model_input.float32_columns:
        dtypes[index] = np.float32
    for index in model_input.object_columns:
        dtypes[index] = object
    return dtypes


def _label_array(records: Any, names: Sequence[str] | None) -> Any:
    """A model that was fitted on a frame may select its columns by name."""
    if names is None or not isinstance(records, np.ndarray):
        return records
    import pandas as pd

    return pd.DataFrame(records, columns=list(names), dtype=records.dtype)


def _subtract_logarithms(logarithms: Floats, predictions: Any) -> Floats:
    """Return how far `logarithms` differ from those of the `predictions` that their dtype holds."""
    precision = np.finfo(predictions.dtype)
    bounded = np.clip(predictions, precision.tiny, precision.max)
    differences = comparison.subtract_output(logarithms, np.log(bounded.astype(np.float64)))
    return np.where((bounded == predictions).reshape(differences.shape), differences, 0)


def _subtract_logits(logits: Floats, probabilities: Any) -> Floats:
    """Return how far `logits` differ from the logits that `probabilities` determine."""
    precision = np.finfo(probabilities.dtype)
    probabilities = np.maximum(probabilities.astype(np.float64), precision.tiny)
    if logits.shape[1] == 1:
        differences = logits - np.log(probabilities[:, 1:] / probabilities[:, :1])
        # The first probability is 1 minus the second, and has the absolute error of that.
        resolution = 2 * precision.eps / probabilities[:, :1]
    else:
        differences = comparison.subtract_output(logits, np.log(probabilities))
        differences -= np.take_along_axis(differences, probabilities.argmax(1, keepdims=True), 1)
        resolution = np.zeros_like(differences)
    is_underflow = probabilities[:, -logits.shape[1] :] <= precision.tiny
    return np.where(is_underflow, 0, np.maximum(np.abs(differences) - resolution, 0))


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
    if descriptions := _list_column_descriptions(model):
        return next((item for item in descriptions if item[1] is not None), descriptions[0])
    for inner_model in _list_inner_models(model):
        return _describe_columns(inner_model)
    if not get_class_name(model):
        raise InvalidCircuitError(
            f"cannot convert {type(model).__name__} of module {type(model).__module__}, which is "
            "no estimator that docs/models.md lists, or is not fitted"
        )
    raise InvalidCircuitError(
        f"the {type(model).__name__} is not fitted; call its fit method first"
    )


def _list_column_descriptions(model: Any) -> list[tuple[int, Sequence[str] | None]]:
    """Return what `model`, and each model that gets its records unchanged, knows of the columns.

    scikit-learn's wrappers copy only `feature_names_in_`, which not every library has.
    """
    if get_class_name(model) == "CoxPHFitter" and hasattr(model, "params_"):
        return [(len(model.params_), list(model.params_.index))]
    if get_class_name(model).startswith("CatBoost"):
        return [describe_catboost_columns(model)]
    inner = [item for part in _list_inner_models(model) for item in _list_column_descriptions(part)]
    if get_delegate(model) is not None or not getattr(model, "n_features_in_", 0):
        return inner
    names = getattr(model, "feature_names_in_", None)
    if names is None:
        # LightGBM's attribute before 4.5.
        names = getattr(model, "feature_name_", None)
    # LightGBM names the columns of an array.
    if names is None or all(name == f"Column_{index}" for index, name in enumerate(names)):
        return [(model.n_features_in_, None), *inner]
    return [(model.n_features_in_, list(map(str, names))), *inner]


def _list_inner_models(model: Any) -> list[Any]:
    """Return the models to which `model` passes its records unchanged."""
    steps = [step for _, step in getattr(model, "steps", ()) if step not in (None, "passthrough")]
    is_parallel = get_class_name(model).startswith(("OneVsRest", "Voting"))
    candidates = [
        get_delegate(model),
        getattr(model, "regressor_", None),
        *steps[:1],
        *(getattr(model, "estimators_", ()) if is_parallel else ()),
        *(fold.estimator for fold in getattr(model, "calibrated_classifiers_", ())),
        *(member for _, member in getattr(model, "transformer_list", ())),
    ]
    return [inner for inner in candidates if inner is not None and not isinstance(inner, str)]
