"""scikit-learn's transformers. Each converter maps the input features to the output features."""

import functools
import math
import operator
import warnings
from collections.abc import Callable
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import (
    Category,
    ColumnFeature,
    Feature,
    Scaling,
    convert_category,
    get_column_feature,
    is_nan,
)
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError

Transformer = Callable[[CircuitBuilder, Any, Features], Features]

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
    return builder.apply(function, features)


def _scale(builder: CircuitBuilder, model: Any, features: Features, **fields: Any) -> Features:
    if getattr(model, "clip", False):
        raise InvalidCircuitError(f"cannot convert {type(model).__name__} with clip=True")
    arrays = {name: array for name, array in fields.items() if array is not None}
    return [
        builder.scale(
            feature, Scaling(**{name: array[index].item() for name, array in arrays.items()})
        )
        for index, feature in enumerate(features)
    ]


def _project(builder: CircuitBuilder, model: Any, features: Features) -> Features:
    weights = np.asarray(model.components_, np.float64)
    if getattr(model, "whiten", False):
        weights = weights / np.sqrt(model.explained_variance_)[:, np.newaxis]
    mean = getattr(model, "mean_", np.zeros(len(features)))
    return builder.apply_affine(features, weights, -weights @ mean)


def select_features(_builder: CircuitBuilder, model: Any, features: Features) -> Features:
    return [features[index] for index in model.get_support(indices=True)]


def _impute(builder: CircuitBuilder, model: Any, features: Features) -> Features:
    marker = convert_category(model.missing_values)
    fill_values = list(map(convert_category, model.statistics_))
    columns = [get_column_feature(feature, "SimpleImputer") for feature in features]
    outputs: list[Feature] = [
        column.impute(fill_value, marker, "SimpleImputer")
        for column, fill_value in zip(columns, fill_values, strict=True)
        if not is_nan(fill_value)
    ]
    for index in model.indicator_.features_ if model.add_indicator else ():
        # An encoding needs one category of the column's type.
        codes = {fill_values[index] if isinstance(fill_values[index], str) else 0.0: 0.0}
        codes |= {} if is_nan(marker) else {marker: 1.0}
        outputs.append(columns[index].encode(codes, 0.0, 1.0, "SimpleImputer"))
    for column, fill_value in zip(columns, fill_values, strict=True):
        if isinstance(fill_value, str):
            builder.input.categories.setdefault(column.column_index, [fill_value])
    return outputs


def encode_categories(builder: CircuitBuilder, model: Any, features: Features) -> Features:
    """Take the codes from the encoder's own outputs, which honours all of its options."""
    name = type(model).__name__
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

    total_width = transform(0, first_categories[:1]).shape[1]
    widths = getattr(model, "_n_features_outs", [total_width // len(features)] * len(features))
    outputs: list[Feature] = []
    for index, feature in enumerate(features):
        column = get_column_feature(feature, name)
        values = list(model.categories_[index])
        rows = dict(
            zip(map(convert_category, values), transform(index, values).tolist(), strict=True)
        )
        missing_rows = [rows.pop(category) for category in list(rows) if is_nan(category)]
        unknown = transform_unknown(index, _make_unknown_category(list(rows)))
        missing = missing_rows[-1] if missing_rows else unknown
        if not column.codes:
            builder.input.categories[column.column_index] = list(rows)
        for position in range(len(outputs), len(outputs) + widths[index]):
            codes = {category: row[position] for category, row in rows.items()}
            outputs.append(column.encode(codes, unknown[position], missing[position], name))
    return outputs


def convert_to_dense(matrix: Any) -> Floats:
    return np.asarray(matrix.toarray() if hasattr(matrix, "toarray") else matrix, np.float64)


def _make_unknown_category(categories: list[Category]) -> Category:
    greatest = max(categories, default=0.0)
    return greatest + "_" if isinstance(greatest, str) else greatest + abs(greatest) + 1


def _expand_polynomial(builder: CircuitBuilder, model: Any, features: Features) -> Features:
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
    "FunctionTransformer": lambda builder, model, features: apply_function(
        builder, model.func, features
    ),
    "MaxAbsScaler": lambda builder, model, features: _scale(
        builder, model, features, divisor=model.scale_
    ),
    "MinMaxScaler": lambda builder, model, features: _scale(
        builder, model, features, factor=model.scale_, offset=model.min_
    ),
    "PolynomialFeatures": _expand_polynomial,
    "RobustScaler": lambda builder, model, features: _scale(
        builder, model, features, shift=model.center_, divisor=model.scale_
    ),
    "SimpleImputer": _impute,
    "StandardScaler": lambda builder, model, features: _scale(
        builder,
        model,
        features,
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
