"""Validated circuits."""

import itertools
import json
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Self

from numpy.typing import NDArray

from keylease import _core
from keylease._core import Parameters, Plan
from keylease._records import Inputs, convert_inputs, split_elements
from keylease.errors import InvalidCircuitError, InvalidInputError
from keylease.values import Input, Value

DEFAULT_MAX_ERROR = 0.001


class Circuit:
    """A function of encrypted records, in the JSON language that the command line also reads."""

    def __init__(self, json_text: str) -> None:
        """Parse and validate `json_text`."""
        self._parsed = _core.Circuit.parse(json_text)
        self.json_text = json_text
        self.name = self._parsed.name

    @classmethod
    def from_outputs(
        cls,
        name: str,
        outputs: Value | Mapping[str, Value],
        *,
        max_error: float = DEFAULT_MAX_ERROR,
        max_records: int | None = None,
    ) -> Self:
        """Build the circuit that computes `outputs`. A single value is named "output".

        Args:
            name: The name under which the circuit is registered.
            outputs: The values to return, by name.
            max_error: The largest absolute error that the circuit may have.
            max_records: The largest batch. Required with `sum_records`.
        """
        named_outputs = {"output": outputs} if isinstance(outputs, Value) else outputs
        document: dict[str, object] = {"name": name, "max_error": float(max_error)}
        if max_records is not None:
            document["max_records"] = int(max_records)
        return cls(json.dumps(document | _describe_graph(named_outputs)))

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read a JSON file."""
        return cls(Path(path).read_text(encoding="utf-8-sig"))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the JSON file that `keylease circuit register` takes."""
        Path(path).write_text(self.json_text, encoding="utf-8")

    def compile(self, parameters: str | Parameters) -> Plan:
        """Compile offline, to learn the error bound and the size of the keys."""
        return self._parsed.compile(resolve_parameters(parameters))

    def is_source_of(self, plan: Plan) -> bool:
        """Return whether `plan` was compiled from this circuit."""
        return self._parsed.is_source_of(plan)

    def evaluate(self, inputs: Inputs) -> dict[str, NDArray[Any]]:
        """Return the exact outputs for cleartext `inputs`, with one row per record."""
        matrices = convert_inputs(inputs, self._parsed.inputs)
        names = [layout.name for layout in self._parsed.inputs]
        if len(matrices) != len(names):
            raise InvalidInputError(f"the circuit has the inputs {names}, but got {list(matrices)}")
        outputs = self._parsed.evaluate([matrices[name] for name in names])
        return {
            layout.name: split_elements(columns, layout)
            for layout, columns in zip(self._parsed.outputs, outputs, strict=True)
        }

    def __repr__(self) -> str:
        return f"<keylease.Circuit {self.name}>"


def resolve_parameters(parameters: str | Parameters) -> Parameters:
    """Return the parameter set that `parameters` is or names."""
    return Parameters.from_name(parameters) if isinstance(parameters, str) else parameters


def _sort_topologically(outputs: Iterable[Value]) -> list[Value]:
    ordered: dict[int, Value] = {}
    stack = list(outputs)[::-1]
    while stack:
        unvisited = [operand for operand in stack[-1].operands if id(operand) not in ordered]
        if unvisited:
            stack.extend(reversed(unvisited))
        else:
            value = stack.pop()
            ordered[id(value)] = value
    return list(ordered.values())


def _describe_graph(outputs: Mapping[str, Value]) -> dict[str, object]:
    for name, value in outputs.items():
        if not isinstance(value, Value):
            raise InvalidCircuitError(f"output {name!r} is a {type(value).__name__}, not a Value")
    # A node has one name, so an input or a repeated output gets a copy.
    named_values: dict[int, tuple[str, Value]] = {}
    for name, value in outputs.items():
        is_named = id(value) in named_values or (isinstance(value, Input) and value.name != name)
        node = _copy_value(value) if is_named else value
        named_values[id(node)] = (name, node)
    values = _sort_topologically(node for _, node in named_values.values())
    names = {id(value): value.name for value in values if isinstance(value, Input)}
    names |= {key: name for key, (name, _) in named_values.items()}
    reserved_names = set(names.values())
    numbers = itertools.count(1)
    for value in values:
        candidates = (f"{value.operation}_{number}" for number in numbers)
        if id(value) not in names:
            names[id(value)] = next(name for name in candidates if name not in reserved_names)
    return {
        "inputs": [value.fields for value in values if isinstance(value, Input)],
        "nodes": [
            {
                "name": names[id(value)],
                "op": value.operation,
                "inputs": [names[id(operand)] for operand in value.operands],
                **value.fields,
            }
            for value in values
            if not isinstance(value, Input)
        ],
        "outputs": list(outputs),
    }


def _copy_value(value: Value) -> Value:
    if isinstance(value, Input):
        return value.rotate(0)
    return Value(value.operation, value.operands, value.length, **value.fields)
