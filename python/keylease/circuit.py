"""Validated circuits."""

import functools
import itertools
import json
import os
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, Literal, Self, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from keylease import _core
from keylease._core import Parameters, Plan
from keylease._numbers import Floats
from keylease._records import Inputs, convert_inputs, split_elements
from keylease._tie_check import COMPARISONS, check_ties, is_short
from keylease.errors import InvalidCircuitError, InvalidInputError
from keylease.values import Node, Value, sort_topologically

DEFAULT_MAX_ERROR = 0.001
# Who applies an output's final sigmoid, tanh, exponential or softmax.
LinkOwner: TypeAlias = Literal["client", "server"]
InputEncoding: TypeAlias = Literal["chebyshev", "plain"]
# The operations that are never approximated by a series.
_ARITHMETIC_OPERATIONS = frozenset(
    {"add", "subtract", "multiply", "affine", "sum", "rotate", "switch_key", "tree_ensemble"}
)

# Of a product that is written as a diagonal matrix, whose entries count toward a circuit's limits.
_MAX_DIAGONAL_LENGTH = 1024


class Circuit:
    """A function of encrypted records, in the JSON language that the command line also reads.

    Attributes:
        name: The name under which it is registered.
        digest: Identifies this version: the hexadecimal SHA-256 of `json_text`.
        json_text: Its source.
    """

    def __init__(self, json_text: str) -> None:
        """Parse and validate `json_text`."""
        self._parsed = _core.Circuit.parse(json_text)
        self.json_text = json_text
        self.name = self._parsed.name
        self.digest = self._parsed.digest

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.json_text,)

    @classmethod
    def from_outputs(
        cls,
        name: str,
        outputs: Value | Mapping[str, Value],
        *,
        max_error: float = DEFAULT_MAX_ERROR,
        max_records: int | None = None,
        link: LinkOwner = "server",
        input_encoding: InputEncoding = "chebyshev",
    ) -> Self:
        """Build the circuit that computes `outputs`. A single value is named "output".

        Args:
            name: The name under which the circuit is registered.
            outputs: The values to return, by name.
            max_error: The largest absolute error that the circuit may have.
            max_records: The largest batch. Required with `sum_records`.
            link: With "client", an output's final sigmoid, tanh, exponential or softmax is applied
                after decryption. That is faster, and shows its argument to the secret's holder.
            input_encoding: With "chebyshev", the client may send Chebyshev polynomials of a column
                that a function or a comparison reads alone. Small batches are then much faster.
        """
        named_outputs = {"output": outputs} if isinstance(outputs, Value) else outputs
        document: dict[str, object] = {"name": name, "max_error": float(max_error)}
        if max_records is not None:
            document["max_records"] = int(max_records)
        if link != "server":
            document["link"] = link
        graph = _describe_graph(named_outputs)
        if input_encoding not in get_args(InputEncoding):
            raise InvalidCircuitError(
                f'input_encoding is {input_encoding!r}, but must be "chebyshev" or "plain"'
            )
        if input_encoding != "plain" and _has_column_function(graph):
            document["input_encoding"] = input_encoding
        circuit = cls(json.dumps(document | graph))
        check_ties([value.node for value in named_outputs.values()], _evaluate_nodes)
        return circuit

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Read a JSON file. `digest` covers its line endings and any byte order mark."""
        return cls(Path(path).read_bytes().decode())

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the JSON file that `keylease circuit register` takes."""
        Path(path).write_bytes(self.json_text.encode())

    def allow_public_key(self) -> Self:
        """Return a version that a ward can encrypt for, without the secret key."""
        # json.loads accepts a byte order mark only in bytes.
        document = json.loads(self.json_text.encode())
        return type(self)(json.dumps(document | {"encryption": "public_key"}))

    def override_merging(self, merge_jobs: bool) -> Self:
        """Return a version with the field `merge_jobs`.

        With True, queued jobs share ciphertexts even if a lone job gets slower. With False, they
        never do.
        """
        document = json.loads(self.json_text.encode())
        return type(self)(json.dumps(document | {"merge_jobs": merge_jobs}))

    def compile(self, parameters: str | Parameters = "auto", *, record_count: int = 0) -> Plan:
        """Compile offline, to learn the error bound and the size of the keys.

        A positive `record_count` selects the plan that a batch of that size would use.
        """
        return self._parsed.compile(parameters, record_count)

    def is_source_of(self, plan: Plan) -> bool:
        """Return whether `plan` was compiled from this circuit."""
        return self.digest == plan.circuit_digest

    def evaluate(self, inputs: Inputs) -> dict[str, NDArray[Any]]:
        """Return the exact outputs for cleartext `inputs`, with one row per record."""
        matrices = convert_inputs(inputs, self._parsed.inputs).matrices
        names = [layout.name for layout in self._parsed.inputs]
        if len(matrices) != len(names):
            raise InvalidInputError(f"the circuit has the inputs {names}, but got {list(matrices)}")
        outputs = self._evaluator.evaluate([matrices[name] for name in names])
        return {
            layout.name: split_elements(columns, layout.length, layout.is_complex)
            for layout, columns in zip(self._parsed.outputs, outputs, strict=True)
        }

    @functools.cached_property
    def _evaluator(self) -> _core.CheckedEvaluator:
        return _core.CheckedEvaluator(self._parsed)

    def __repr__(self) -> str:
        return f"<keylease.Circuit {self.name}>"


def resolve_parameters(parameters: str | Parameters) -> Parameters:
    """Return the parameter set that `parameters` is or names."""
    return Parameters.from_name(parameters) if isinstance(parameters, str) else parameters


def _evaluate_nodes(nodes: Sequence[Node], inputs: Mapping[Node, Floats]) -> list[Floats]:
    names = {node.fields["name"] for node in inputs}
    output_names = (name for index in itertools.count() if (name := f"y{index}") not in names)
    graph = _describe_graph(dict(zip(output_names, map(Value, nodes), strict=False)))
    circuit = Circuit(json.dumps({"name": "comparisons"} | graph))
    matrices = {str(node.fields["name"]): matrix for node, matrix in inputs.items()}
    return list(circuit.evaluate(matrices).values())


def _has_column_function(graph: Mapping[str, Any]) -> bool:
    """Return whether a node is more than arithmetic, and depends on only one input column."""
    input_names = {item["name"] for item in graph["inputs"]}
    # By the name of each value that depends on one column.
    columns = {item["name"]: (item["name"], 0) for item in graph["inputs"] if item["length"] == 1}
    for node in graph["nodes"]:
        operands = node["inputs"]
        if operands[0] in input_names and len(node.get("entries", ())) == 1:
            columns[node["name"]] = (operands[0], node["entries"][0][1])
            continue
        read_columns = {columns.get(operand) for operand in operands}
        if len(read_columns) > 1 or None in read_columns:
            continue
        is_scaling = node["op"] == "divide" and "constant" in node
        if node["op"] not in _ARITHMETIC_OPERATIONS and not is_scaling:
            return True
        columns[node["name"]] = columns[operands[0]]
    return False


def _has_computed_threshold(node: Node) -> bool:
    if node.operation not in COMPARISONS:
        return False
    thresholds = node.fields.get("constant", 1)
    if thresholds == 0 and node.operands[0].operation in ("add", "subtract"):
        thresholds = node.operands[0].fields.get("constant", 1)
    return not all(map(is_short, np.atleast_1d(np.asarray(thresholds, dtype=float))))


def _describe_rounding(node: Node) -> tuple[str, dict[str, object]]:
    """Return the operation and the fields that round as the traced one does in float64.

    A `multiply` by 0.1 may also stand for a division by 10, so the compiler cannot tell its result.
    """
    if "divisors" in node.fields:
        return "divide", {"constant": node.fields["divisors"]}
    if node.operation == "multiply" and "constant" in node.fields:
        factors = np.broadcast_to(np.asarray(node.fields["constant"], dtype=float), node.length)
        is_exact = np.isin(np.abs(np.frexp(factors)[0]), (0, 0.5)).all()
        if not is_exact and node.length <= _MAX_DIAGONAL_LENGTH:
            entries = [[index, index, factor] for index, factor in enumerate(factors.tolist())]
            return "affine", {"row_count": node.length, "entries": entries}
    return node.operation, node.fields


def _describe_graph(outputs: Mapping[str, Value]) -> dict[str, Any]:
    # A node has one name, so an input or a repeated output gets a copy.
    names: dict[Node, object] = {}
    for name, value in outputs.items():
        if not isinstance(value, Value):
            raise InvalidCircuitError(f"output {name!r} is a {type(value).__name__}, not a Value")
        if value.node.operation == "input" and value.node.fields["name"] != name:
            names[value.rotate(0).node] = name
        else:
            names[replace(value.node) if value.node in names else value.node] = name
    nodes = sort_topologically(names)
    inputs = [node for node in nodes if node.operation == "input"]
    names |= {node: node.fields["name"] for node in inputs}
    reserved_names = set(names.values())
    numbers = itertools.count(1)
    descriptions = []
    # An expression that is written twice is computed once.
    names_by_expression: dict[str, object] = {}
    # Rounding errors decide whether these tie with their thresholds.
    compared_nodes = set(sort_topologically(filter(_has_computed_threshold, nodes)))
    for node in nodes:
        if node.operation == "input":
            continue
        operation, fields = (
            _describe_rounding(node) if node in compared_nodes else (node.operation, node.fields)
        )
        operand_names = [names[operand] for operand in node.operands]
        description = {"op": operation, "inputs": operand_names, **fields}
        description.pop("divisors", None)
        expression = json.dumps(description)
        if node not in names and expression in names_by_expression:
            names[node] = names_by_expression[expression]
            continue
        if node not in names:
            candidates = (f"{node.operation}_{number}" for number in numbers)
            names[node] = next(name for name in candidates if name not in reserved_names)
        names_by_expression.setdefault(expression, names[node])
        descriptions.append({"name": names[node], **description})
    return {
        "inputs": [node.fields for node in inputs],
        "nodes": descriptions,
        "outputs": list(outputs),
    }
