"""Conversion of ONNX models to circuits."""

import os
from typing import TYPE_CHECKING, Any

import numpy as np

from keylease._conversion import comparison
from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.columns import Columns, find_sample_names
from keylease._conversion.features import Combination
from keylease._conversion.samples import arrange_samples, make_records
from keylease._numbers import Floats
from keylease._records import Records
from keylease._tables import has_column
from keylease.circuit import Circuit, LinkOwner
from keylease.errors import InvalidCircuitError
from keylease.inputs import DEFAULT_MARGIN
from keylease.values import ConstantLike

if TYPE_CHECKING:
    from keylease._conversion.onnx_graph import OnnxGraph

# Of the float32 probabilities that ONNX Runtime computes.
_PROBABILITY_TOLERANCE = 1e-4


def convert_onnx(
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
    """Convert an `onnx.ModelProto`, its bytes or its file, with the options of `convert_sklearn`.

    A record is the model's inputs, flattened and joined, or has the shape of its only input. Its
    columns have the names of those inputs if each is one number, and else those of a table of
    `samples`, in that order. The outputs keep their names. A classifier's labels are left out. Its
    other output is "probability" if that has the probabilities of the classes, and "logit" if it
    has a classifier operator's raw scores.
    """
    from keylease._conversion.onnx_graph import OnnxGraph

    model = _load_model(model)
    graph = OnnxGraph(model, omits_link=logits)
    column_count = sum(graph.input_sizes.values())
    names = _find_column_names(graph.input_sizes, samples)
    columns = Columns(
        column_count, names, samples, margin, minimum, maximum, graph.get_record_shape()
    )
    builder = CircuitBuilder(columns)
    builder.may_have_hidden_layers = True
    features = graph.convert(builder)
    for output_features in features:
        builder.read_features(output_features)
    builder.input.declare()

    def generate(has_missing_cells: bool) -> Any:
        cells = builder.input.make_check_records(has_missing_cells=has_missing_cells)
        # A client gets the numbers before the model's input rounds them to float32.
        dtypes = [float if dtype.kind == "f" else dtype for dtype in graph.list_column_dtypes()]
        return make_records(cells, dtypes, names)

    examples = comparison.call_model(graph.run, generate(False))
    output_names = list(graph.output_names)
    # The weights of two classes' values in the one element that the circuit has for them.
    binary_weights = None
    original_graph = OnnxGraph(model, omits_link=False) if logits else graph
    if logits:
        _check_logits(graph, examples, comparison.call_model(original_graph.run, generate(False)))
    if len(features) == 1:
        output_names[0], binary_weights = _describe_output(graph, features[0], examples[0], logits)
    if binary_weights is not None and len(features[0]) == 2:
        features = [[builder.combine(features[0], binary_weights)]]
    values = [builder.encrypt_output(output_features, link) for output_features in features]
    circuit = builder.build(name, dict(zip(output_names, values, strict=True)), max_error, link)

    def compare(actual: list[Floats], records: Any) -> list[Floats]:
        expected = comparison.call_model(graph.run, records)
        if logits:
            outputs = comparison.call_model(original_graph.run, records)
            for index, output_name in enumerate(graph.output_names):
                if output_name not in graph.logit_names:
                    expected[index] = outputs[index]
        if binary_weights is not None:
            expected = [expected[0] @ binary_weights]
        return list(map(comparison.subtract_output, actual, expected))

    measurements = {
        "generated records": comparison.measure_generated_deviation(circuit, generate, compare)
    }
    if samples is not None:
        generated = builder.input.make_check_records(has_missing_cells=False)
        measurements["samples"] = comparison.measure_deviation(
            circuit, arrange_samples(columns, generated), compare
        )
    return comparison.add_source_error(
        circuit,
        builder,
        measurements,
        max_error,
        follows_record_dtype=False,
        can_omit_exponential=False,
    )


def _find_column_names(input_sizes: dict[str, int], samples: "Records | None") -> list[str] | None:
    """Return the names of the inputs if each is one number, and else those of `samples`."""
    column_count = sum(input_sizes.values())
    if len(input_sizes) == column_count > 1:
        return list(input_sizes)
    names = find_sample_names(samples, column_count)
    owners = [name for name, size in input_sizes.items() for _ in range(size)]
    for index, label in enumerate(names or ()):
        if has_column(list(input_sizes), label) and not has_column([owners[index]], label):
            raise InvalidCircuitError(
                f"column {label!r} of samples has the name of an input, but is at a position of "
                f"input {owners[index]!r}; order the columns as the inputs {list(input_sizes)}"
            )
    return names


def _describe_output(
    graph: "OnnxGraph", features: Features, examples: Floats, logits: bool
) -> tuple[str, list[float] | None]:
    """Return the only output's name, and the weights that reduce two classes to one element."""
    (name,) = graph.output_names
    is_binary = graph.has_labels and examples.shape[1] == 2
    # Their sum is zero for the scores -s and s, and 1 for 1 - s and s.
    is_redundant = is_binary and np.ptp(examples.sum(axis=1)) <= _PROBABILITY_TOLERANCE
    if logits and is_binary and name in graph.softmax_names:
        return "logit", [-1, 1]
    if not logits and graph.has_labels and _are_probabilities(features, examples):
        return "probability", [0, 1] if is_binary else None
    if logits or (graph.has_labels and graph.has_classifier_scores()):
        return "logit", [0, 1] if is_redundant else None
    return name, None


def _are_probabilities(features: Features, examples: Floats) -> bool:
    """Return whether `examples` are distributions over the classes, or outputs of one sigmoid."""
    if examples.shape[1] == 1:
        (feature,) = features
        terms = feature.weights.items() if isinstance(feature, Combination) else ()
        operations = {node.operation for (node, _), weight in terms if weight}
        return _are_in_unit_interval(examples) and operations in ({"sigmoid"}, {"softmax"})
    measurements = np.abs(examples.sum(axis=1) - 1)
    return _are_in_unit_interval(examples) and measurements.max() <= _PROBABILITY_TOLERANCE


def _are_in_unit_interval(values: Floats) -> bool:
    return bool(np.abs(values - 0.5).max() <= 0.5 + _PROBABILITY_TOLERANCE)


def _check_logits(graph: "OnnxGraph", logits: list[Floats], outputs: list[Floats]) -> None:
    """Refuse unless a link function gives the model's `outputs` from the graph's `logits`."""
    for name, scores, output in zip(graph.output_names, logits, outputs, strict=True):
        if name not in graph.logit_names:
            if len(outputs) == 1 and _are_in_unit_interval(output):
                raise InvalidCircuitError(
                    "logits=True, but the model returns values from 0 to 1, and ends in no "
                    "sigmoid or softmax"
                )
            continue
        if name in graph.softmax_names:
            logarithms = scores - np.logaddexp.reduce(scores, axis=1, keepdims=True)
            candidates = [np.exp(logarithms), logarithms]
        else:
            candidates = [np.exp(-np.logaddexp(0, -scores))]
        # Of a classifier's two classes, only the second one's logit is used.
        start = int(graph.has_labels and scores.shape[1] == 2)
        if not any(
            np.allclose(item[:, start:], output[:, start:], 1e-4, _PROBABILITY_TOLERANCE)
            for item in candidates
        ):
            raise InvalidCircuitError(
                f"logits=True, but output {name!r} is not a whole sigmoid or softmax"
            )


def _load_model(model: Any) -> Any:
    import onnx
    from google.protobuf.message import DecodeError

    try:
        if isinstance(model, bytes):
            model = onnx.load_model_from_string(model)
        elif isinstance(model, str | os.PathLike):
            model = onnx.load_model(model)
    except DecodeError as error:
        raise InvalidCircuitError(f"model is not an ONNX model: {error}") from None
    # PyTorch's exporter returns a program that holds the model.
    model = getattr(model, "model_proto", model)
    if not isinstance(model, onnx.ModelProto) or not model.graph.input:
        raise InvalidCircuitError(
            f"model is a {type(model).__name__} without a graph, expected an onnx.ModelProto, its "
            "bytes or its path"
        )
    return model
