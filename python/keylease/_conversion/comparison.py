"""Compares a circuit with its model, and adds their difference to the circuit's error bound."""

import contextlib
import json
import warnings
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar

import numpy as np

from keylease._conversion.builder import CircuitBuilder
from keylease._conversion.containers import is_sparse, select_rows
from keylease._conversion.rounding import FLOAT32_ROUNDOFF
from keylease._numbers import Floats
from keylease._records import convert_inputs
from keylease.circuit import Circuit
from keylease.errors import InvalidCircuitError, InvalidInputError

# Takes the circuit's outputs for some records, and those records. Returns each output's deviations.
Comparator = Callable[[list[Floats], Any], Sequence[Floats]]
_Output = TypeVar("_Output")

# The least and the greatest fraction of `max_error` that is charged for the conversion.
_MIN_SOURCE_ERROR_FRACTION = 0.001
_MAX_SOURCE_ERROR_FRACTION = 0.5
# Above this fraction, the bound on a network's rounding is replaced by the measured deviation.
_MAX_NETWORK_ROUNDING_FRACTION = 0.25
# Above this fraction for their rounding, a circuit for float64 refuses records of float32.
_MAX_RECORD_ROUNDING_FRACTION = 0.1
# Rounding errors partly cancel in the compared records, but can add up in others.
_DEVIATION_FACTOR = 4
_BATCH_SIZE = 512


class ModelError(InvalidCircuitError):
    """The original model raised an error."""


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


def measure_deviation(circuit: Circuit, records: Any, compare: Comparator) -> float:
    """Return the largest deviation on those `records` that a client accepts."""
    indexes = list_valid_rows(circuit, records)
    if not indexes:
        try:
            circuit.evaluate(_densify(records))
        except InvalidInputError as error:
            raise InvalidCircuitError(
                f"the circuit accepts none of the records on which it is compared: {error}"
            ) from None
    deviations = [0.0]
    for batch_indexes in _split_rows(indexes):
        batch = select_rows(records, batch_indexes)
        outputs = list(circuit.evaluate(_densify(batch)).values())
        deviations += [np.abs(deviation).max() for deviation in compare(outputs, batch)]
    return float(np.max(deviations))


def measure_generated_deviation(
    circuit: Circuit, make_records: Callable[[bool], Any], compare: Comparator
) -> float:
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
    deviations: dict[str, float],
    max_error: float,
    *,
    follows_record_dtype: bool,
) -> Circuit:
    """Charge the model's rounding, and the `deviations` by the description of the compared records.

    With `follows_record_dtype`, the model's first steps round float32 records in float32.
    """
    for description, deviation in deviations.items():
        if not _DEVIATION_FACTOR * deviation <= _MAX_SOURCE_ERROR_FRACTION * max_error:
            raise InvalidCircuitError(
                f"the circuit differs from the model by {deviation:.3g} on {description}, which is "
                f"too much for max_error {max_error}"
            )
    document = json.loads(circuit.json_text)
    errors = [_DEVIATION_FACTOR * max(deviations.values()), _MIN_SOURCE_ERROR_FRACTION * max_error]
    rounding_error = builder.bound_rounding_error()
    is_small = rounding_error <= _MAX_NETWORK_ROUNDING_FRACTION * max_error
    if is_small or builder.requires_rounding_bound():
        _check_rounding_error(rounding_error, max_error)
        errors.append(rounding_error)
    if follows_record_dtype:
        float32_error = builder.bound_rounding_error(FLOAT32_ROUNDOFF)
        if float32_error <= _MAX_RECORD_ROUNDING_FRACTION * max_error:
            errors.append(float32_error)
        elif float32_error > rounding_error:
            builder.input.rejects_float32 = True
            fields, _ = builder.input.declare()
            document["inputs"] = [fields | {"name": document["inputs"][0]["name"]}]
    return Circuit(json.dumps(document | {"source_error": max(errors)}))


def _check_rounding_error(rounding_error: float, max_error: float) -> None:
    required_error = rounding_error / _MAX_SOURCE_ERROR_FRACTION
    if required_error > max_error:
        raise InvalidCircuitError(
            f"the model's float32 rounding can change an output by {rounding_error:.3g} within the "
            f"ranges, which is too much for max_error {max_error}; pass a max_error above "
            f"{required_error:.3g}, or avoid a steep link by logits=True or a sigmoid calibration"
        )


def _split_rows(indexes: Sequence[int]) -> Iterator[Sequence[int]]:
    return (indexes[start : start + _BATCH_SIZE] for start in range(0, len(indexes), _BATCH_SIZE))


def _densify(records: Any) -> Any:
    return records.toarray() if is_sparse(records) else records
