"""The categorical features of XGBoost and LightGBM, which their trees read as codes."""

import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.containers import list_categorical_columns, list_dtypes
from keylease._conversion.features import (
    NULL,
    ColumnFeature,
    Feature,
    convert_category,
    get_column_feature,
)
from keylease._conversion.step_input import StepInput
from keylease._conversion.tree_ranks import Condition
from keylease._record_forms import (
    CATEGORICAL,
    describe_excluded_forms,
    describe_required_form,
    is_frame,
)
from keylease.errors import InvalidCircuitError


def make_code_condition(
    codes: Iterable[int], is_missing_included: bool, *, min_zero_value: float = 0
) -> Condition:
    """Return the condition that holds for `codes`. A library truncates a feature to its code."""
    intervals = (
        (float(code or min_zero_value), math.nextafter(code + 1, -math.inf))
        for code in sorted(codes)
    )
    return Condition(tuple(intervals), is_missing_included)


def encode_xgboost_categories(
    builder: CircuitBuilder, learner: dict[str, Any], inputs: StepInput, model_name: str
) -> Features:
    """XGBoost recodes the columns of a frame by the categories that it has stored."""
    features = list(inputs.features)
    indexes = [index for index, kind in enumerate(learner.get("feature_types", ())) if kind == "c"]
    if not indexes:
        return features
    _require_samples(builder, model_name)
    if inputs.records is not None and not is_frame(inputs.records):
        return features
    categorical_indexes = list_categorical_columns(inputs.records)
    encodings = learner["gradient_booster"]["model"].get("cats", {}).get("enc")
    for index in indexes:
        if (
            inputs.records is not None
            and index not in categorical_indexes
            and list_dtypes(inputs.records)[index].kind in "biuf"
        ):
            continue
        if not encodings:
            raise InvalidCircuitError(
                f"cannot convert the categorical features of {model_name}, which does not store "
                "their categories; fit it with XGBoost 3.1 or later, or pass samples of codes"
            )
        categories = _read_xgboost_categories(encodings[index], model_name)
        features[index] = _encode_column(builder, features[index], categories, None, model_name)
    return features


def encode_lightgbm_categories(
    builder: CircuitBuilder, categories: Sequence[Any] | None, inputs: StepInput, model_name: str
) -> Features:
    """`categories` has those of each column of dtype "category", whose indexes are not stored."""
    features = list(inputs.features)
    if not categories:
        return features
    _require_samples(builder, model_name)
    dtypes = [] if inputs.records is None else list_dtypes(inputs.records)
    indexes = [index for index, dtype in enumerate(dtypes) if hasattr(dtype, "categories")]
    if len(indexes) != len(categories):
        raise InvalidCircuitError(
            f"{model_name} was fitted on {len(categories)} categorical features, but it gets "
            f'{len(indexes)} from samples; pass all columns, and those with the dtype "category"'
        )
    for index, values in zip(indexes, categories, strict=True):
        features[index] = _encode_column(builder, features[index], values, math.nan, model_name)
    return features


def exclude_categorical_columns(
    builder: CircuitBuilder, features: Features, inputs: StepInput
) -> None:
    """Both libraries read the codes of a categorical column where `features` have its numbers."""
    if inputs.records is builder.input.records or is_frame(inputs.records):
        columns = {
            feature.column_index
            for feature in features
            if isinstance(feature, ColumnFeature) and feature.is_raw()
        }
        # An earlier step has converted those that are categorical in the samples.
        columns -= set(list_categorical_columns(builder.input.records))
        builder.input.restrict_form(columns, describe_excluded_forms([CATEGORICAL]))


def _require_samples(builder: CircuitBuilder, model_name: str) -> None:
    if builder.input.columns.samples is None:
        raise InvalidCircuitError(
            f"cannot convert the categorical features of {model_name} without samples, because it "
            "reads them as categories or as codes by their dtype"
        )


def _read_xgboost_categories(encoding: dict[str, Any], model_name: str) -> list[Any]:
    values = encoding["values"]
    if "offsets" not in encoding:
        return list(values)
    # XGBoost 3.2 counts characters where it copies bytes, and so stores parts of such texts.
    if not all(0 <= value < 128 for value in values):
        raise InvalidCircuitError(
            f"cannot convert the categorical features of {model_name} unless their texts are "
            "ASCII; put an encoder before it"
        )
    return [bytes(values[a:b]).decode() for a, b in itertools.pairwise(encoding["offsets"])]


def _encode_column(
    builder: CircuitBuilder,
    feature: Feature,
    values: Sequence[Any],
    unknown: float | None,
    model_name: str,
) -> Feature:
    column = get_column_feature(feature, model_name)
    codes = {convert_category(value): float(code) for code, value in enumerate(values)}
    if any(isinstance(value, str | bool) for value in values):
        builder.input.object_columns.add(column.column_index)
    if any(isinstance(value, bool) for value in values):
        builder.input.boolean_columns.add(column.column_index)
    is_numeric = not any(isinstance(value, str) for value in values)
    if is_numeric and column.column_index in list_categorical_columns(builder.input.records):
        # In any other form, the model reads a number as a code.
        builder.input.restrict_form([column.column_index], describe_required_form(CATEGORICAL))
    if column.cell_dtype is not np.float64:
        builder.input.note_precision(column)
    if not column.codes:
        builder.input.add_categories(column.encode(dict.fromkeys(codes, 0.0), 1.0))
    return column.encode(codes | {math.nan: math.nan, NULL: math.nan}, unknown)
