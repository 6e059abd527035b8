"""Compares a circuit with its model, and adds their difference to the circuit's error bound."""

import contextlib
import json
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from decimal import ROUND_CEILING, Context
from typing import Any, TypeVar

import numpy as np

from keylease._conversion.builder import CircuitBuilder
from keylease._conversion.containers import is_sparse, select_rows
from keylease._conversion.narrow_dtypes import exclude_narrow_dtypes
from keylease._conversion.rounding import FLOAT16_ROUNDOFF, FLOAT32_ROUNDOFF
from keylease._numbers import Floats
from keylease._records import convert_inputs
from keylease.circuit import DEFAULT_MAX_ERROR, Circuit
from keylease.errors import InvalidCircuitError, InvalidInputError

# Takes the circuit's outputs for some records, and those records. Returns each output's deviations.
Comparator = Callable[[list[Floats], Any], Sequence[Floats]]
_Output = TypeVar("_Output")

# The least and the greatest fraction of `max_error` that is charged for the conversion.
_MIN_SOURCE_ERROR_FRACTION = 0.001
_MAX_SOURCE_ERROR_FRACTION = 0.5
# A bound on the rounding needs no safety margin, so it may take more than a measured deviation.
_MAX_ROUNDING_FRACTION = 0.8
# Without a `max_error`, the converter selects at most this fraction of an output's spread.
_MAX_SPREAD_FRACTION = 0.01
_SPREAD_PERCENTILES = (5, 95)
# Above this fraction, the bound on a network's rounding is replaced by the measured deviation.
_MAX_NETWORK_ROUNDING_FRACTION = 0.25
# Above this fraction for their rounding, a circuit for float64 refuses records of float32.
_MAX_RECORD_ROUNDING_FRACTION = 0.1
# Rounding errors partly cancel in the compared records, but can add up in others.
_DEVIATION_FACTOR = 4
_BATCH_SIZE = 512


class ModelError(InvalidCircuitError):
    """The original model raised an error."""


@dataclass(frozen=True)
class Measurement:
    """The result of comparing a circuit with its model on some records.

    Attributes:
        deviation: The largest difference between the two.
        output_spread: The distance between the `_SPREAD_PERCENTILES` of an output's widest element,
            for the output in which that is least.
    """

    deviation: float
    output_spread: float


def call_model(function: Callable[..., _Output], *arguments: Any) -> _Output:
    """Call a method of the original model, without its warnings."""
    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            return function(*arguments)
    except Exception as error:
        raise ModelError(
            "the model fails on the records on which it is compared with the circuit: "
            f"{type(error).__name__}: {error}"
        ) from error


def list_valid_rows(circuit: Circuit, records: Any) -> list[int]:
    """Return the indexes of the `records` that a client accepts for `circuit`."""
    indexes = []
    for batch_indexes in _split_rows(range(records.shape[0])):
        batch = _densify(select_rows(records, batch_indexes))
        try:
            skipped = convert_inputs(batch, circuit._parsed.inputs, "skip").skipped
        except InvalidInputError:
            continue
        indexes += [index for offset, index in enumerate(batch_indexes) if offset not in skipped]
    return indexes


def measure_deviation(circuit: Circuit, records: Any, compare: Comparator) -> Measurement:
    """Compare the circuit with the model on those `records` that a client accepts."""
    indexes = list_valid_rows(circuit, records)
    if not indexes:
        try:
            circuit.evaluate(_densify(records))
        except InvalidInputError as error:
            raise InvalidCircuitError(
                f"the circuit accepts none of the records on which it is compared: {error}"
            ) from None
    deviations = [0.0]
    batch_outputs = []
    for batch_indexes in _split_rows(indexes):
        batch = select_rows(records, batch_indexes)
        outputs = list(circuit.evaluate(_densify(batch)).values())
        deviations += [np.abs(deviation).max() for deviation in compare(outputs, batch)]
        batch_outputs.append(outputs)
    # One `max_error` holds for every element, so the narrowest that varies decides.
    spreads = [
        spread
        for batches in zip(*batch_outputs, strict=True)
        for spread in np.ravel(
            np.ptp(np.percentile(np.concatenate(batches), _SPREAD_PERCENTILES, axis=0), axis=0)
        )
        if spread > 0
    ]
    return Measurement(float(np.max(deviations)), float(min(spreads, default=0)))


def measure_generated_deviation(
    circuit: Circuit, make_records: Callable[[bool], Any], compare: Comparator
) -> Measurement:
    """`make_records` takes whether to include missing cells, which either side may reject."""
    with contextlib.suppress(InvalidCircuitError):
        return measure_deviation(circuit, make_records(True), compare)
    return measure_deviation(circuit, make_records(False), compare)


def subtract_output(actual: Floats, expected: Floats) -> Floats:
    expected = expected.reshape(len(actual), -1)
    if actual.shape != expected.shape:
        raise InvalidCircuitError(
            f"the model has {expected.shape[1]} outputs, expected {actual.shape[1]}"
        )
    return actual - expected


def add_source_error(
    circuit: Circuit,
    builder: CircuitBuilder,
    measurements: dict[str, Measurement],
    max_error: float | None,
    *,
    follows_record_dtype: bool,
    can_omit_exponential: bool,
) -> Circuit:
    """Charge the model's rounding, and the `measurements` by the description of their records.

    If `max_error` is None, the result has the default, or a larger one that the rounding requires.
    With `follows_record_dtype`, the model's first steps round float32 records in float32.
    With `can_omit_exponential`, a refusal suggests `logits=True`.
    """
    rounding_error = builder.bound_rounding_error()
    is_bound_required = builder.requires_rounding_bound()
    deviation = max(measurement.deviation for measurement in measurements.values())
    fitting_error = _compute_fitting_max_error(rounding_error, deviation)
    if max_error is None:
        max_error = DEFAULT_MAX_ERROR
        is_too_small = (
            rounding_error > _MAX_ROUNDING_FRACTION * max_error
            or not _is_deviation_accepted(min(deviation, rounding_error), max_error)
        )
        spread = measurements.get("samples", measurements["generated records"]).output_spread
        # A probability has a spread of at most 1.
        is_useful = fitting_error <= _MAX_SPREAD_FRACTION * max(1, spread)
        if is_bound_required and is_too_small and is_useful:
            max_error = fitting_error
    advice = _describe_remedies(builder, fitting_error, can_omit_exponential)
    for description, measurement in measurements.items():
        if not _is_deviation_accepted(measurement.deviation, max_error):
            is_rounding = is_bound_required and deviation <= rounding_error < math.inf
            raise InvalidCircuitError(
                f"the circuit differs from the model by {measurement.deviation:.3g} on "
                f"{description}, which is too much for max_error {max_error}"
                + (f"; the model rounds in float32, so {advice}" if is_rounding else "")
            )
    if is_bound_required and rounding_error > _MAX_ROUNDING_FRACTION * max_error:
        amount = f"{rounding_error:.3g}" if math.isfinite(rounding_error) else "any amount"
        raise InvalidCircuitError(
            f"the model's float32 rounding can change an output by {amount} within the ranges, "
            f"which is too much for max_error {max_error}; {advice}"
        )
    document = json.loads(circuit.json_text) | {"max_error": float(max_error)}
    errors = [_DEVIATION_FACTOR * deviation, _MIN_SOURCE_ERROR_FRACTION * max_error]
    if is_bound_required or rounding_error <= _MAX_NETWORK_ROUNDING_FRACTION * max_error:
        errors.append(rounding_error)
    if follows_record_dtype:
        float32_error = builder.bound_rounding_error(FLOAT32_ROUNDOFF)
        if float32_error <= _MAX_RECORD_ROUNDING_FRACTION * max_error:
            errors.append(float32_error)
        elif float32_error > rounding_error:
            builder.input.rejects_float32 = True
        excludes_float16 = builder.bound_rounding_error(FLOAT16_ROUNDOFF) > max(
            rounding_error, *errors
        )
        has_rule = exclude_narrow_dtypes(builder.input, excludes_float16=excludes_float16)
        if has_rule or builder.input.rejects_float32:
            fields, _ = builder.input.declare()
            document["inputs"] = [fields | {"name": document["inputs"][0]["name"]}]
    return Circuit(json.dumps(document | {"source_error": max(errors)}))


def _is_deviation_accepted(deviation: float, max_error: float) -> bool:
    return _DEVIATION_FACTOR * deviation <= _MAX_SOURCE_ERROR_FRACTION * max_error


def _compute_fitting_max_error(rounding_error: float, deviation: float) -> float:
    """Return a `max_error` of one significant digit that fits the model's rounding.

    A `deviation` above `rounding_error` has another cause, so its excess does not count.
    """
    source_error = max(rounding_error, _DEVIATION_FACTOR * min(rounding_error, deviation))
    context = Context(prec=1, rounding=ROUND_CEILING)
    return float(context.create_decimal_from_float(source_error / _MAX_SOURCE_ERROR_FRACTION))


def _describe_remedies(
    builder: CircuitBuilder, fitting_error: float, can_omit_exponential: bool
) -> str:
    """Return the advice for a model whose rounding requires the `max_error` `fitting_error`."""
    if math.isfinite(fitting_error):
        remedies = [f"pass max_error={fitting_error:g}"]
    else:
        remedies = ["narrow the ranges by minimum and maximum"]
    if builder.has_operation("interpolate"):
        remedies.append('calibrate with method="sigmoid" instead of "isotonic"')
    elif can_omit_exponential:
        remedies.append("pass logits=True to get the argument of the exponential")
    return ", or ".join(remedies)


def _split_rows(indexes: Sequence[int]) -> Iterator[Sequence[int]]:
    return (indexes[start : start + _BATCH_SIZE] for start in range(0, len(indexes), _BATCH_SIZE))


def _densify(records: Any) -> Any:
    return records.toarray() if is_sparse(records) else records
