"""Spline bases of one column, which the client computes, so that a model on them stays linear."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.comparison import call_model
from keylease._conversion.containers import convert_to_dense
from keylease._conversion.features import Feature, get_column_feature, is_number
from keylease._conversion.model_input import Element
from keylease._conversion.step_input import StepInput
from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError

_MAX_DEGREE = 7


def read_spline_basis(
    builder: CircuitBuilder,
    feature: Feature,
    evaluate: Callable[[Floats], Floats],
    *,
    knots: Floats,
    degree: int,
    extrapolates: bool,
) -> Features:
    """Return the basis functions of `feature`, whose polynomials are fitted to `evaluate`.

    Args:
        builder: Gets one input element per function.
        feature: A column of numbers, which may be imputed and scaled.
        evaluate: Returns one row of all functions for each value of the feature.
        knots: Between them, and beyond them if it `extrapolates`, each function is a polynomial.
        degree: The greatest degree of those.
        extrapolates: Otherwise a feature outside the knots is invalid.
    """
    column = get_column_feature(feature, "a spline")
    if column.codes or column.has_text() or not 1 <= degree <= _MAX_DEGREE:
        raise InvalidCircuitError(
            f"cannot convert a spline of degree {degree} on column {column.column_index}; it needs "
            f"numbers without an encoder, and a degree from 1 to {_MAX_DEGREE}"
        )
    knots = np.unique(knots)
    # A function may jump at a repeated knot, so these are the least cells that reach each knot.
    cells = np.nextafter(column.find_thresholds(np.nextafter(knots, -math.inf)), math.inf)
    if not extrapolates:
        last_cell = float(column.find_thresholds(knots[-1:])[0])
        builder.input.restrict_column(column.column_index, float(cells[0]), last_cell)
    weight = column.get_weight_and_bias()[0]
    outer_width = (knots[-1] - knots[0]) or 1
    # Chebyshev points, inside (0, 1).
    fractions = (1 + np.cos(np.pi * (np.arange(degree + 1) + 0.5) / (degree + 1))) / 2
    pieces = []
    for origin, width in zip(
        [knots[0], *knots], [-outer_width, *np.diff(knots), outer_width], strict=True
    ):
        values = origin + width * fractions
        values = values if extrapolates else np.clip(values, knots[0], knots[-1])
        coefficients = np.polynomial.polynomial.polyfit(fractions, evaluate(values), degree)
        pieces.append(coefficients.T * (weight / width) ** np.arange(degree + 1))

    def evaluate_constant(value: Any, index: int) -> float | None:
        is_valid = is_number(value) and (extrapolates or knots[0] <= value <= knots[-1])
        return float(evaluate(np.array([value], float))[0, index]) if is_valid else None

    outputs = []
    for index, polynomials in enumerate(np.swapaxes(pieces, 0, 1).tolist()):
        intervals = [
            (low, high, evaluate_constant(value, index)) for low, high, value in column.intervals
        ]
        if any(value is None for *_, value in intervals):
            raise InvalidCircuitError(
                f"a marker of column {column.column_index} has no value within its spline's knots"
            )
        element = Element(
            column.column_index,
            missing=evaluate_constant(column.missing, index),
            null=evaluate_constant(column.null, index),
            intervals=tuple(intervals) or None,
            knots=tuple(cells.tolist()),
            polynomials=tuple(map(tuple, polynomials)),
        )
        outputs.append(builder.read_element(element, column))
    return outputs


def convert_spline_transformer(builder: CircuitBuilder, model: Any, inputs: StepInput) -> Features:
    """Take the functions from the transformer's own outputs, which honours its options."""
    if model.extrapolation == "periodic":
        raise InvalidCircuitError('cannot convert SplineTransformer with extrapolation="periodic"')
    all_knots = [
        spline.t[model.degree : len(spline.t) - model.degree] for spline in model.bsplines_
    ]
    width = model.n_features_out_ // len(all_knots)
    outputs: list[Feature] = []
    for index, (feature, knots) in enumerate(zip(inputs.features, all_knots, strict=True)):

        def evaluate(values: Floats, index: int = index) -> Floats:
            records = np.tile([other_knots[0] for other_knots in all_knots], (len(values), 1))
            records[:, index] = values
            basis = convert_to_dense(call_model(model.transform, records))
            return basis[:, index * width : (index + 1) * width]

        outputs += read_spline_basis(
            builder,
            feature,
            evaluate,
            knots=knots,
            degree=model.degree,
            extrapolates=model.extrapolation != "error",
        )
    return outputs
