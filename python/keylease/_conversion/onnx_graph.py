"""Evaluates an ONNX graph on features, and on numbers as the reference for its circuit."""

import functools
import importlib.util
import math
import re
from collections.abc import Sequence
from typing import Any

import numpy as np
import onnx
from onnx.reference import ReferenceEvaluator

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.containers import is_sparse
from keylease._conversion.features import TO_FLOAT32, ColumnFeature, Combination
from keylease._conversion.onnx_links import LinkRemover, find_source, has_raw_scores
from keylease._conversion.onnx_ml_operators import ML_OPERATORS
from keylease._conversion.onnx_operators import (
    OPERATORS,
    Attributes,
    Tensor,
    has_features,
    list_features,
    make_tensor,
)
from keylease._conversion.onnx_types import check_node, convert_element_type, find_output_type
from keylease._conversion.rounding import get_unit_roundoff
from keylease._numbers import Floats, list_cells
from keylease._tables import open_matrix, open_table
from keylease.errors import InvalidCircuitError

# These only rearrange elements, so ONNX's own implementation can run them on indexes.
_SELECTIONS = (
    "ArrayFeatureExtractor",
    "Concat",
    "Expand",
    "Flatten",
    "Gather",
    "GatherND",
    "Identity",
    "Pad",
    "Reshape",
    "Slice",
    "Split",
    "Squeeze",
    "Transpose",
    "Unsqueeze",
)
_REAL_TYPES = (onnx.TensorProto.FLOAT, onnx.TensorProto.DOUBLE)
# In a call of average pooling, it is the integer after `ceil_mode` and `count_include_pad`.
_DIVISOR_OVERRIDE = re.compile(
    r"aten\.avg_pool.*((True|False), (True|False), -?\d+\)|divisor_override: -?\d)"
)


class OnnxGraph:
    """The part of a model that gives its real-valued outputs. Class labels are left out.

    Attributes:
        input_sizes: By name, the elements in one record of each input.
        output_names: Of those outputs, or of the tensors that a ZipMap makes them from.
        has_labels: Whether the model has an output of labels besides its one real output.
        logit_names: By the name of an output whose link is omitted, the tensor of its logits.
        softmax_names: The outputs whose omitted link is a softmax.
    """

    def __init__(self, model: Any, omits_link: bool) -> None:
        """With `omits_link`, the outputs precede the final sigmoid or softmax."""
        self._model = onnx.ModelProto()
        self._model.CopyFrom(model)
        graph = self._model.graph
        self._constants = {
            item.name: onnx.numpy_helper.to_array(item) for item in graph.initializer
        }
        self._inputs = [item for item in graph.input if item.name not in self._constants]
        self._input_dtypes = {item.name: _get_input_dtype(item) for item in self._inputs}
        self._shapes = {item.name: _get_record_shape(item) for item in self._inputs}
        # PyTorch exports the size of its example batch unless it is declared dynamic.
        self._batch_size = self._inputs[0].type.tensor_type.shape.dim[0].dim_value
        self.input_sizes = {name: math.prod(shape) for name, shape in self._shapes.items()}
        maps = {node.output[0]: node.input[0] for node in graph.node if node.op_type == "ZipMap"}
        self.output_names = [
            maps.get(item.name, item.name)
            for item in graph.output
            if item.name in maps or item.type.tensor_type.elem_type in _REAL_TYPES
        ]
        if not self.output_names:
            raise InvalidCircuitError("the model has no output of real numbers, only labels")
        self.has_labels = len(self.output_names) == 1 < len(graph.output)
        nodes = list(graph.node)
        remover = LinkRemover(nodes, self._constants)
        if omits_link:
            remover.remove_links(self.output_names)
        self.logit_names, self.softmax_names = remover.logit_names, remover.softmax_names
        self._tensor_names = [self.logit_names.get(name, name) for name in self.output_names]
        self._nodes: list[Any] = []
        needed_names = set(self._tensor_names)
        for node in reversed(nodes):
            if needed_names.intersection(node.output):
                self._nodes.insert(0, node)
                needed_names.update(node.input)

    def get_record_shape(self) -> list[int]:
        """Return the axes of the only input's records. Empty if a record can only be flat."""
        shape, *other_shapes = self._shapes.values()
        return shape if not other_shapes and sum(size > 1 for size in shape) > 1 else []

    def list_column_dtypes(self) -> list[np.dtype[Any]]:
        return [
            self._input_dtypes[name] for name, size in self.input_sizes.items() for _ in range(size)
        ]

    def has_classifier_scores(self) -> bool:
        """Return whether the first output is the raw scores of a classical model."""
        node = find_source(self._nodes, self._tensor_names[0])
        return node is not None and has_raw_scores(node)

    def convert(self, builder: CircuitBuilder) -> list[Features]:
        """Return the features of each output."""
        tensors: dict[str, Any] = {"": None, **self._constants}
        columns = iter(builder.list_columns())
        for item in self._inputs:
            features = [next(columns) for _ in range(self.input_sizes[item.name])]
            if self._input_dtypes[item.name] == np.float32:
                features = [feature.scale(TO_FLOAT32) for feature in features]
            _declare_type(builder, features, self._input_dtypes[item.name])
            tensors[item.name] = make_tensor(features, (1, *self._shapes[item.name]))
        # Of the tensors that depend on the record.
        dtypes = dict(self._input_dtypes)
        for node in self._nodes:
            try:
                inputs = [_get_tensor(tensors, name) for name in node.input]
                tensors |= self._convert_node(builder, node, inputs, dtypes)
            except InvalidCircuitError as error:
                raise InvalidCircuitError(
                    f"cannot convert ONNX operator {node.op_type} of node {node.name!r}: {error}"
                ) from None
        builder.min_roundoff = max(map(get_unit_roundoff, dtypes.values()))
        return [list_features(_get_tensor(tensors, name)) for name in self._tensor_names]

    def run(self, records: Any) -> list[Floats]:
        """Return each output with a row per record, from ONNX Runtime if it is installed."""
        record_count = records.shape[0]
        batch_size = self._batch_size or record_count
        tensors = self._read_inputs(records.toarray() if is_sparse(records) else records)
        batches = []
        for start in range(0, record_count, batch_size):
            row_indexes = np.arange(start, start + batch_size) % record_count
            feeds = {name: tensor[row_indexes] for name, tensor in tensors.items()}
            outputs = self._session.run(self._tensor_names, feeds)
            batches.append([np.reshape(output, (batch_size, -1)) for output in outputs])
        return [
            np.vstack(outputs)[:record_count].astype(np.float64)
            for outputs in zip(*batches, strict=True)
        ]

    def _read_inputs(self, records: Any) -> dict[str, Tensor]:
        column_count = sum(self.input_sizes.values())
        table = open_table(records, "samples") or open_matrix(records, column_count, "samples")
        column_indexes = iter(range(column_count))
        tensors = {}
        for name, dtype in self._input_dtypes.items():
            indexes = [next(column_indexes) for _ in range(self.input_sizes[name])]
            if dtype.kind == "O":
                columns = [list_cells(table.get_column(index), "samples") for index in indexes]
                matrix = np.array(columns, object).T
            else:
                matrix = table.read_columns(indexes).astype(dtype)
            tensors[name] = matrix.reshape(-1, *self._shapes[name])
        return tensors

    @functools.cached_property
    def _session(self) -> Any:
        model = onnx.ModelProto()
        model.CopyFrom(self._model)
        del model.graph.node[:], model.graph.output[:]
        model.graph.node.extend(self._nodes)
        names = dict.fromkeys(self._tensor_names)
        model.graph.output.extend(map(onnx.helper.make_empty_tensor_value_info, names))
        return _open_session(model)

    def _convert_node(
        self, builder: CircuitBuilder, node: Any, inputs: list[Any], dtypes: dict[str, Any]
    ) -> dict[str, Tensor]:
        """Also adds the outputs' element types to `dtypes`."""
        if node.domain not in ("", "ai.onnx", "ai.onnx.ml"):
            raise InvalidCircuitError(f"its domain {node.domain} is not supported")
        if node.op_type == "Shape":
            inputs = [np.zeros(inputs[0].shape)]
        if not any(map(has_features, inputs)):
            return self._run_node(node, inputs)
        pairs = zip(node.input, inputs, strict=True)
        dtype = next(dtypes[name] for name, tensor in pairs if has_features(tensor))
        if node.op_type in _SELECTIONS:
            dtypes |= dict.fromkeys(node.output, dtype)
            return self._select_features(node, inputs)
        convert = (ML_OPERATORS if node.domain == "ai.onnx.ml" else OPERATORS).get(node.op_type)
        if convert is None:
            raise InvalidCircuitError("it is not among those that docs/models.md lists")
        check_node(node, dtype)
        _check_exported_options(node)
        attributes = Attributes(
            (item.name, _decode(onnx.helper.get_attribute_value(item))) for item in node.attribute
        )
        attributes.dtype = dtype
        opsets = {item.domain: item.version for item in self._model.opset_import}
        attributes.opset_version = opsets.get(node.domain, 1)
        dtypes |= dict.fromkeys(node.output, find_output_type(node, attributes, dtype))
        output_index = 1 if node.op_type.endswith("Classifier") else 0
        return {node.output[output_index]: convert(builder, attributes, *inputs)}

    def _select_features(self, node: Any, inputs: list[Any]) -> dict[str, Tensor]:
        data_count = len(inputs) if node.op_type == "Concat" else 1
        data, options = inputs[:data_count], inputs[data_count:]
        if any(map(has_features, options)):
            raise InvalidCircuitError("its indexes must be constant")
        pad_values = [*options[1:2], *(item.f for item in node.attribute if item.name == "value")]
        if node.op_type == "Pad" and any(map(np.any, pad_values)):
            raise InvalidCircuitError("its constant_value must be zero")
        if node.op_type == "Reshape" and options[0][0] == self._batch_size:
            options = [np.array([1, *options[0][1:]])]
        # Index 0 is what Pad inserts.
        features = [
            Combination({}),
            *(feature for tensor in data for feature in list_features(tensor)),
        ]
        starts = np.cumsum([1] + [tensor.size for tensor in data])
        indexes = [
            start + np.arange(tensor.size, dtype=np.float64).reshape(tensor.shape)
            for start, tensor in zip(starts, data, strict=False)
        ]
        table = make_tensor(features, [-1])
        outputs = self._run_node(node, [*indexes, *options])
        return {name: np.asarray(table[output.astype(int)]) for name, output in outputs.items()}

    def _run_node(self, node: Any, inputs: Sequence[Any]) -> dict[str, Tensor]:
        opsets = {item.domain: item.version for item in self._model.opset_import}
        feeds = {name: tensor for name, tensor in zip(node.input, inputs, strict=True) if name}
        describe = onnx.helper.make_empty_tensor_value_info
        graph = onnx.helper.make_graph(
            [node], "node", list(map(describe, feeds)), list(map(describe, node.output))
        )
        outputs = ReferenceEvaluator(graph, opsets).run(None, feeds)
        return dict(zip(node.output, outputs, strict=True))


def _check_exported_options(node: Any) -> None:
    """Refuse an option that PyTorch's exporter drops, but records in the node's metadata."""
    for entry in getattr(node, "metadata_props", ()):
        if entry.key == "pkg.torch.onnx.fx_node" and _DIVISOR_OVERRIDE.search(entry.value):
            raise InvalidCircuitError(
                "PyTorch's exporter dropped its divisor_override; multiply by a constant instead"
            )


def _declare_type(
    builder: CircuitBuilder, features: Sequence[ColumnFeature], dtype: np.dtype[Any]
) -> None:
    """Record which cells an input of `dtype` can hold."""
    columns = [feature.column_index for feature in features]
    if dtype.kind == "O":
        builder.input.text_columns.update(columns)
    elif dtype.kind in "biu":
        limits = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
        builder.input.integer_columns.update(columns)
        for column in columns:
            builder.input.restrict_column(column, *map(float, limits))


def _get_input_dtype(item: Any) -> np.dtype[Any]:
    try:
        return convert_element_type(item.type.tensor_type.elem_type)
    except InvalidCircuitError as error:
        raise InvalidCircuitError(f"cannot convert input {item.name!r}: {error}") from None


def _get_record_shape(item: Any) -> list[int]:
    shape = [dimension.dim_value for dimension in item.type.tensor_type.shape.dim]
    if not shape or not all(shape[1:]):
        raise InvalidCircuitError(
            f"input {item.name!r} must have a batch dimension, followed by fixed sizes"
        )
    return shape[1:]


def _get_tensor(tensors: dict[str, Any], name: str) -> Any:
    if name not in tensors:
        raise InvalidCircuitError(f"its input {name!r} holds labels or indexes")
    return tensors[name]


def _decode(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_decode, value))
    if isinstance(value, onnx.TensorProto):
        return onnx.numpy_helper.to_array(value)
    return value.decode() if isinstance(value, bytes) else value


def _open_session(model: Any) -> Any:
    if importlib.util.find_spec("onnxruntime") is None:
        return ReferenceEvaluator(model)
    import onnxruntime

    options = onnxruntime.SessionOptions()
    options.log_severity_level, options.intra_op_num_threads = 3, 1
    return onnxruntime.InferenceSession(
        model.SerializeToString(), options, ["CPUExecutionProvider"]
    )
