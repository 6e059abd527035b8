"""scikit-learn's transformers. Each converter maps the input features to the output features."""

import functools
import math
import operator
import warnings
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.comparison import call_model
from keylease._conversion.containers import (
    cast_cells,
    convert_to_array,
    convert_to_dense,
    is_sparse,
    list_dtypes,
)
from keylease._conversion.features import (
    NULL,
    TO_FLOAT32,
    Category,
    ColumnFeature,
    Feature,
    Scaling,
    convert_category,
    get_column_feature,
    is_nan,
    is_number,
)
from keylease._conversion.narrow_dtypes import INTEGER_DTYPE_NAMES
from keylease._conversion.splines import convert_spline_transformer
from keylease._conversion.step_input import StepInput
from keylease._numbers import Floats
from keylease._record_forms import describe_excluded_forms
from keylease.errors import InvalidCircuitError

Transformer = Callable[[CircuitBuilder, Any, StepInput], Features]

_PROBE_RECORD_COUNT = 256
# The functions of a FunctionTransformer, with the lower end of each one's domain.
_DOMAIN_LIMITS: dict[Any, float] = {
    np.abs: -math.inf,
    np.exp: -math.inf,
    np.expm1: -math.inf,
    np.log: 0,
    np.log10: 0,
    np.log1p: -1,
    np.log2: 0,
    np.sqrt: 0,
    np.square: -math.inf,
    np.tanh: -math.inf,
}


def apply_function(builder: CircuitBuilder, function: Any, features: Features) -> Features:
    """Apply the `func` of a FunctionTransformer under encryption."""
    if function is None:
        return features
    if not isinstance(function, np.ufunc) or function not in _DOMAIN_LIMITS:
        names = ", ".join(f"np.{supported.__name__}" for supported in _DOMAIN_LIMITS)
        raise InvalidCircuitError(
            f"cannot convert FunctionTransformer of {function!r:.80}; supported are {names}"
        )
    for feature in features:
        if isinstance(feature, ColumnFeature) and not feature.codes:
            weight, bias = feature.get_weight_and_bias()
            builder.input.limit_margin(
                feature.column_index, (_DOMAIN_LIMITS[function] - bias) / weight
            )
    results = builder.apply(function, features)
    for feature, result in zip(features, results, strict=True):
        builder.input.note_transform(function, feature, result)
    return results


def _scale(builder: CircuitBuilder, model: Any, inputs: StepInput, **fields: Any) -> Features:
    """`fields` are those of a `Scaling`, with one number per feature, in their order."""
    arrays = {name: array for name, array in fields.items() if array is not None}
    _note_float32(builder, inputs.features, *arrays.values())
    if is_sparse(inputs.records) and "divisor" in arrays:
        arrays["factor"] = 1 / arrays.pop("divisor")
    features = list(inputs.features)
    note_float64(builder, features)
    for index, scalings in enumerate(_find_scalings(model, inputs, arrays)):
        features[index] = functools.reduce(builder.scale, scalings, features[index])
    return features


def _find_scalings(model: Any, inputs: StepInput, arrays: dict[str, Any]) -> list[list[Scaling]]:
    """Return the scalings of each feature, which round exactly as the scaler `model` does."""
    dtype = inputs.find_output_type(model)
    rounding = Scaling(dtype=dtype)
    constants: list[dict[str, Any]] = [
        {name: array[index].item() for name, array in arrays.items()}
        for index in range(len(inputs.features))
    ]
    # By its class and release, a scaler rounds its constants to the dtype, or only its results.
    rounded_constants = [[Scaling(**fields, dtype=dtype)] for fields in constants]
    rounded_results = [
        [
            rounding,
            *(step for name in fields for step in (Scaling(**{name: fields[name]}), rounding)),
        ]
        for fields in constants
    ]
    if dtype is np.float64:
        return rounded_constants
    generator = np.random.default_rng(0)
    numbers = generator.normal(size=(_PROBE_RECORD_COUNT, len(constants))).astype(dtype)
    probe = type(inputs.records)(numbers) if is_sparse(inputs.records) else numbers.copy()
    expected = convert_to_dense(call_model(model.transform, probe))
    for candidate in (rounded_constants, rounded_results):
        actual = [
            functools.reduce(lambda values, scaling: scaling.apply(values), scalings, column)
            for scalings, column in zip(candidate, numbers.T, strict=True)
        ]
        if np.array_equal(actual, expected.T):
            return candidate
    raise InvalidCircuitError(
        f"cannot convert the {dtype.__name__} arithmetic of {type(model).__name__}; pass float64 "
        "records to the model and as samples"
    )


def note_float64(builder: CircuitBuilder, features: Features) -> None:
    """Record that a step computes with `features` in the dtype of the records."""
    builder.input.add_dtype_group(features)
    for feature in features:
        if isinstance(feature, ColumnFeature):
            builder.input.note_precision(feature)


def _note_float32(builder: CircuitBuilder, features: Features, *fitted_arrays: Any) -> None:
    if any(array.dtype == np.float32 for array in fitted_arrays):
        builder.input.float32_columns |= {
            feature.column_index
            for feature in features
            if isinstance(feature, ColumnFeature) and not feature.codes
        }


def _project(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    weights = np.asarray(model.components_, np.float64)
    if getattr(model, "whiten", False):
        deviations = np.sqrt(model.explained_variance_)
        weights = weights / np.maximum(deviations, np.finfo(deviations.dtype).eps)[:, np.newaxis]
    mean = getattr(model, "mean_", np.zeros(len(inputs.features)))
    dtype = model.components_.dtype
    return [
        builder.combine(
            inputs.features, row, bias, dtype=dtype, bias_magnitude=2 * np.abs(row) @ np.abs(mean)
        )
        for row, bias in zip(weights, -weights @ mean, strict=True)
    ]


def select_features(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    builder.input.add_dtype_group(inputs.features)
    return [inputs.features[index] for index in model.get_support(indices=True)]


def _impute(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    columns = [get_column_feature(feature, "SimpleImputer") for feature in inputs.features]
    _note_float32(builder, columns, np.empty(0, model._fit_dtype))
    builder.input.add_dtype_group(columns)
    dtype = inputs.find_output_type(model)
    # The imputer fails on NaN unless that is its marker, so NaN may be imputed in any case.
    markers: list[Category] = [math.nan, convert_category(model.missing_values)]
    statistics = model.statistics_
    has_objects = model._fit_dtype.kind == "O"
    if not has_objects or type(model.missing_values).__name__ == "NAType":
        markers.append(NULL)
    if not has_objects:
        statistics = statistics.astype(np.float64)
        with np.errstate(invalid="ignore"):
            filled = statistics.astype(getattr(model, "_fill_dtype", dtype)).astype(dtype)
        statistics = np.where(np.isnan(statistics), np.nan, filled)
        if is_number(markers[1]) and dtype is not np.float64:
            # NumPy compares with a Python number in the array's dtype.
            markers[1] = float(np.result_type(dtype, model.missing_values).type(markers[1]))
    if is_number(markers[1]) and TO_FLOAT32.apply(markers[1]) != markers[1]:
        note_float64(builder, columns)
    cells: Any = (
        convert_to_array(inputs.records).T if has_objects and inputs.records is not None else []
    )
    for column, column_cells in zip(columns, cells, strict=False):
        if any(cell is None for cell in column_cells):
            builder.input.null_columns.add(column.column_index)
    fill_values = list(map(convert_category, statistics))
    if not has_objects and model.strategy in ("constant", "most_frequent"):
        _exclude_narrow_dtypes(builder, columns, markers[1], statistics)
    if model.strategy in ("mean", "median"):
        columns = [replace(column, keeps_integers=False) for column in columns]
    outputs = [
        column.impute_all(fill_value, markers)
        for column, fill_value in zip(columns, fill_values, strict=True)
        if not is_nan(fill_value)
    ]
    if has_objects and inputs.records is not None:
        # With set_output, pandas may give a column of texts a dtype that holds None as NaN.
        output_dtypes = list_dtypes(inputs.transform_records(model))
        outputs = [
            output.impute(math.nan, NULL) if str(output_dtype) == "str" else output
            for output, output_dtype in zip(outputs, output_dtypes, strict=False)
        ]
    for index in model.indicator_.features_ if model.add_indicator else ():
        # An encoding needs one category of the column's type.
        examples = [fill_values[index], markers[1], *(cells[index] if len(cells) else ())]
        example = next((str(cell) for cell in examples if isinstance(cell, str)), 0.0)
        # A numeric marker becomes an interval, because other numbers are no unknown categories.
        marked = columns[index].impute_all(math.nan, filter(is_number, markers))
        codes = dict.fromkeys((marker for marker in markers if not is_number(marker)), 1.0)
        indicator = marked.encode({example: 0.0} | codes, 0.0)
        outputs.append(indicator)
        if isinstance(example, str):
            builder.input.add_categories(indicator)
            builder.input.object_columns.add(indicator.column_index)
    return outputs


def _exclude_narrow_dtypes(
    builder: CircuitBuilder, columns: list[ColumnFeature], marker: Any, fill_values: Floats
) -> None:
    """An imputer that keeps the dtype of its records casts the `fill_values` to that dtype."""
    if not is_number(marker) or not all(column.is_raw() for column in columns):
        return

    def can_hold(dtype: np.dtype[Any], numbers: Any) -> bool:
        return np.array_equal(cast_cells(numbers, dtype), numbers)

    names = [
        dtype.name
        for dtype in map(np.dtype, INTEGER_DTYPE_NAMES)
        if can_hold(dtype, [marker]) and not can_hold(dtype, fill_values[~np.isnan(fill_values)])
    ]
    if names:
        indexes = [column.column_index for column in columns]
        builder.input.restrict_form(indexes, describe_excluded_forms(names))


def encode_categories(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Take the codes from the encoder's own outputs, which honours all of its options."""
    name = type(model).__name__
    features = inputs.features
    first_categories = [categories[0] for categories in model.categories_]

    def transform(index: int, values: list[Any]) -> Floats:
        records = np.array([first_categories] * len(values), object)
        records[:, index] = values
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            return convert_to_dense(model.transform(records))

    def transform_unknown(index: int, value: Any) -> list[Any]:
        try:
            return list(transform(index, [value])[0].tolist())
        except ValueError:
            return [None] * total_width

    categories = [list(map(convert_category, values)) for values in model.categories_]
    total_width = call_model(transform, 0, first_categories[:1]).shape[1]
    widths = getattr(model, "_n_features_outs", [total_width // len(features)] * len(features))
    outputs: list[Feature] = []
    for index, feature in enumerate(features):
        column = get_column_feature(feature, name)
        values = model.categories_[index]
        _note_float32(builder, [column], values)
        if column.cell_dtype is not np.float64:
            builder.input.note_precision(column)
        encoded_rows = call_model(transform, index, list(values)).tolist()
        rows = dict(zip(categories[index], encoded_rows, strict=True))
        unknown = transform_unknown(index, _make_unknown_category(list(rows)))
        if NULL in rows:
            builder.input.null_columns.add(column.column_index)
        if any(isinstance(value, str | bool | np.bool_) for value in values):
            builder.input.object_columns.add(column.column_index)
        if any(isinstance(value, bool | np.bool_) for value in values):
            builder.input.boolean_columns.add(column.column_index)
        if not column.codes:
            builder.input.add_categories(column.encode(dict.fromkeys(rows, 0.0), 1.0))
        for position in range(len(outputs), len(outputs) + widths[index]):
            codes = {category: row[position] for category, row in rows.items()}
            outputs.append(column.encode(codes, unknown[position]))
    return outputs


def _make_unknown_category(categories: list[Category]) -> Category:
    present: list[Any] = [item for item in categories if isinstance(item, str) or is_number(item)]
    greatest: str | float = max(present, default=0.0)
    return greatest + "_" if isinstance(greatest, str) else greatest + abs(greatest) + 1


def _expand_polynomial(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    features = inputs.features
    factors = [np.repeat(np.arange(len(features)), powers).tolist() for powers in model.powers_]
    outputs: list[Feature] = [builder.combine([], [], 1)] * len(factors)
    for degree in {len(indexes) for indexes in factors} - {0}:
        rows = [row for row, indexes in enumerate(factors) if len(indexes) == degree]
        operands = [
            [features[factors[row][position]] for row in rows] for position in range(degree)
        ]
        products = (
            operands[0]
            if degree == 1
            else builder.apply(lambda *values: functools.reduce(operator.mul, values), *operands)
        )
        for row, product in zip(rows, products, strict=True):
            outputs[row] = product
    return outputs


TRANSFORMERS: dict[str, Transformer] = {
    "FunctionTransformer": lambda builder, model, inputs: apply_function(
        builder, model.func, inputs.features
    ),
    "MaxAbsScaler": lambda builder, model, inputs: _scale(
        builder, model, inputs, divisor=model.scale_
    ),
    "MinMaxScaler": lambda builder, model, inputs: _scale(
        builder, model, inputs, factor=model.scale_, offset=model.min_
    ),
    "PolynomialFeatures": _expand_polynomial,
    "RobustScaler": lambda builder, model, inputs: _scale(
        builder, model, inputs, shift=model.center_, divisor=model.scale_
    ),
    "SimpleImputer": _impute,
    "SplineTransformer": convert_spline_transformer,
    "StandardScaler": lambda builder, model, inputs: _scale(
        builder,
        model,
        inputs,
        shift=model.mean_ if model.with_mean else None,
        divisor=model.scale_,
    ),
    **dict.fromkeys(["IncrementalPCA", "PCA", "TruncatedSVD"], _project),
    **dict.fromkeys(["OneHotEncoder", "OrdinalEncoder", "TargetEncoder"], encode_categories),
    **dict.fromkeys(
        [
            "GenericUnivariateSelect",
            "RFE",
            "RFECV",
            "SelectFdr",
            "SelectFpr",
            "SelectFromModel",
            "SelectFwe",
            "SelectKBest",
            "SelectPercentile",
            "SequentialFeatureSelector",
            "VarianceThreshold",
        ],
        select_features,
    ),
}
