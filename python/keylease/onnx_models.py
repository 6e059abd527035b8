"""Conversion of ONNX models to circuits."""

import os
from typing import Any

from keylease._conversion.builder import CircuitBuilder, remove_link
from keylease._conversion.columns import Columns
from keylease._records import Records
from keylease._tables import open_table
from keylease.circuit import DEFAULT_MAX_ERROR, Circuit
from keylease.errors import InvalidCircuitError
from keylease.inputs import DEFAULT_MARGIN
from keylease.values import ConstantLike


def convert_onnx(
    model: Any,
    name: str,
    *,
    samples: "Records | None" = None,
    margin: float = DEFAULT_MARGIN,
    minimum: "ConstantLike | None" = None,
    maximum: "ConstantLike | None" = None,
    max_error: float = DEFAULT_MAX_ERROR,
    logits: bool = False,
) -> Circuit:
    """Convert an `onnx.ModelProto`, its bytes or its file, with the options of `convert_sklearn`.

    A record is the model's inputs, flattened and joined. Its columns have the names of those inputs
    if each is one number, and else those of a table of `samples`, in that order. The outputs keep
    their names. A classifier's labels are left out, and its other output is "probability".
    """
    from keylease._conversion.onnx_graph import OnnxGraph

    graph = OnnxGraph(_load_model(model), omits_link=logits)
    sizes = list(graph.input_sizes.values())
    names = (
        list(graph.input_sizes)
        if len(sizes) == sum(sizes) > 1
        else _list_labels(samples, sum(sizes))
    )
    builder = CircuitBuilder(Columns(sum(sizes), names, samples, margin, minimum, maximum))
    output_names = ["probability"] if graph.is_classifier else graph.output_names
    if logits and len(output_names) == 1 and not graph.is_classifier:
        output_names = ["logit"]
    outputs = {
        output_name: builder.encrypt(
            features[1:] if graph.is_classifier and len(features) == 2 else features
        )
        for output_name, features in zip(output_names, graph.convert(builder), strict=True)
    }
    final_outputs = (
        {"logit": remove_link(outputs["probability"])} if logits and graph.is_classifier else None
    )
    return builder.build(name, outputs, graph.run, max_error, final_outputs)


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


def _list_labels(samples: "Records | None", column_count: int) -> list[str] | None:
    table = open_table(samples, "samples")
    if table is None or not all(isinstance(label, str) for label in table.column_labels):
        return None
    if len(table.column_labels) != column_count:
        raise InvalidCircuitError(
            f"samples has {len(table.column_labels)} columns, but the model has {column_count}"
        )
    return table.column_labels
