"""The columns of a design matrix that patsy derives from a formula."""

import ast
import functools
import itertools
import math
import operator
from collections.abc import Mapping
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.features import Feature, convert_category, get_column_feature
from keylease._conversion.sklearn_transformers import apply_function
from keylease._conversion.splines import read_spline_basis
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError
from keylease.values import Value

_LOGARITHMS = ("log", "log10", "log1p", "log2", "sqrt")


def list_variables(design: Any, frame: Any) -> list[str]:
    """Return the columns of the training `frame` that the formula reads, in the frame's order."""
    names = {name for factor in design.factor_infos for name in _list_names(_parse_factor(factor))}
    return [label for label in frame.keys() if label in names]  # noqa: SIM118


def convert_design(
    builder: CircuitBuilder, design: Any, variables: Mapping[str, Feature]
) -> Features:
    """Return the columns of the design matrix, in its order."""
    numeric_factors = {
        factor: _convert_numeric_factor(builder, info, variables)
        for factor, info in design.factor_infos.items()
        if info.type == "numerical"
    }
    columns: list[Feature] = []
    for subterm in itertools.chain.from_iterable(design.term_codings.values()):
        factors = [
            numeric_factors.get(factor)
            or _encode_factor(
                builder, design.factor_infos[factor], subterm.contrast_matrices[factor], variables
            )
            for factor in subterm.factors
        ]
        # The first factor's column changes fastest.
        rows = list(itertools.product(*factors[::-1]))
        if len(factors) > 1:
            columns += builder.apply(
                lambda *values: functools.reduce(operator.mul, values), *zip(*rows, strict=True)
            )
        else:
            columns += factors[0] if factors else [builder.combine([], [], 1)]
    return columns


def _parse_factor(factor: Any) -> ast.expr:
    return ast.parse(str(factor.code), mode="eval").body


def _get_variable_name(node: ast.AST) -> str | None:
    """Return the column that `node` is, as in `age` or `Q("body mass")`."""
    match node:
        case ast.Name(name) | ast.Call(ast.Name("Q"), [ast.Constant(str(name))]):
            return name
    return None


def _list_names(expression: ast.expr) -> list[str]:
    functions = [node.func for node in ast.walk(expression) if isinstance(node, ast.Call)]
    nodes = (node for node in ast.walk(expression) if node not in functions)
    return list(dict.fromkeys(filter(None, map(_get_variable_name, nodes))))


def _make_refusal(info: Any) -> InvalidCircuitError:
    return InvalidCircuitError(
        f"cannot convert the term {info.factor.code} of the formula; compute it as a column of the "
        "data frame, and fit the model on that"
    )


def _encode_factor(
    builder: CircuitBuilder, info: Any, contrast: Any, variables: Mapping[str, Feature]
) -> Features:
    expression = _parse_factor(info.factor)
    match expression:
        case ast.Call(ast.Name("C"), [argument, *_]):
            expression = argument
    name = _get_variable_name(expression)
    if name is None or name not in variables:
        raise _make_refusal(info)
    column = get_column_feature(variables[name], "a formula")
    categories = list(map(convert_category, info.categories))
    builder.input.add_categories(column.encode(dict.fromkeys(categories, 0.0), None))
    if any(isinstance(level, str | bool | np.bool_) for level in info.categories):
        builder.input.object_columns.add(column.column_index)
    if any(isinstance(level, bool | np.bool_) for level in info.categories):
        builder.input.boolean_columns.add(column.column_index)
    return [
        column.encode(dict(zip(categories, codes, strict=True)), None)
        for codes in contrast.matrix.T.tolist()
    ]


def _convert_numeric_factor(
    builder: CircuitBuilder, info: Any, variables: Mapping[str, Feature]
) -> Features:
    expression = _parse_factor(info.factor)
    names = [name for name in _list_names(expression) if name in variables]
    if not names:
        raise _make_refusal(info)
    feature = variables[names[0]]
    if _get_variable_name(expression):
        return [feature]
    match expression:
        case ast.Call(ast.Attribute(ast.Name("np"), function), [argument]) if (
            function in _LOGARITHMS and _get_variable_name(argument)
        ):
            # This keeps the column's range inside the function's domain.
            return apply_function(builder, getattr(np, function), [feature])
        case ast.Call(
            ast.Name("bs" | "center" | "cr" | "scale" | "standardize"), [argument, *_]
        ) if _get_variable_name(argument) and len(names) == 1:
            return _convert_fitted_transform(builder, info, names[0], feature)

    def evaluate_term(*values: Any) -> Any:
        return info.factor.eval(info.state, dict(zip(names, values, strict=True)))

    def evaluate(*values: Value) -> Value:
        result = evaluate_term(*values)
        if not isinstance(result, Value):
            raise TypeError(f"the term is a {type(result).__name__}")
        return result

    builder.input.note_function(evaluate_term, [variables[name] for name in names])
    try:
        return builder.apply(evaluate, *([variables[name]] for name in names))
    except Exception as error:
        raise _make_refusal(info) from error


def _convert_fitted_transform(
    builder: CircuitBuilder, info: Any, name: str, feature: Feature
) -> Features:
    def evaluate(values: Floats) -> Floats:
        basis = info.factor.eval(info.state, {name: values})
        return np.asarray(basis, np.float64).reshape(len(values), -1)

    (transform,) = info.state["transforms"].values()
    knots = getattr(transform, "_all_knots", None)
    if knots is None:
        bias, value = evaluate(np.array([0.0, 1.0]))[:, 0]
        if not math.isfinite(value):
            raise _make_refusal(info)
        return [builder.combine([feature], [value - bias], bias)]
    # A natural cubic spline is linear beyond its knots, where a B-spline is undefined.
    degree = getattr(transform, "_degree", None)
    return read_spline_basis(
        builder,
        feature,
        evaluate,
        knots=knots,
        degree=3 if degree is None else degree,
        extrapolates=degree is None,
    )
