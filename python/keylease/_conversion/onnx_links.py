"""Adds the logits of an ONNX graph's outputs to it, without changing any of its tensors."""

from collections.abc import Mapping
from typing import Any

import onnx

from keylease.errors import InvalidCircuitError

_LINKS = ("LogSoftmax", "Sigmoid", "Softmax")
# The classical models, which have the attribute "post_transform".
_MODELS = ("LinearClassifier", "LinearRegressor", "TreeEnsembleClassifier", "TreeEnsembleRegressor")
# These may end a network that returns logits.
_LAYERS = ("Conv", "Gemm", "MatMul")
_LINEAR_OPERATORS = ("Add", "BatchNormalization", "GlobalAveragePool", "Neg", "ReduceMean")
# These keep the values of their first input.
_TRANSPARENT_OPERATORS = (
    "ArrayFeatureExtractor",
    "Cast",
    "Dropout",
    "Flatten",
    "Gather",
    "Identity",
    "Reshape",
    "Slice",
    "Split",
    "Squeeze",
    "Transpose",
    "Unsqueeze",
)


def find_source(nodes: list[Any], name: str) -> Any:
    """Return the node that computes the values of the tensor `name`, or None for an input."""
    node = next((node for node in nodes if name in node.output), None)
    is_transparent = node is not None and node.op_type in _TRANSPARENT_OPERATORS
    return find_source(nodes, node.input[0]) if node and is_transparent else node


def has_raw_scores(node: Any) -> bool:
    return node.op_type in _MODELS and _get_post_transform(node) in (None, b"NONE")


class LinkRemover:
    """Appends copies of a graph's last nodes that omit the final sigmoid or softmax.

    Attributes:
        logit_names: By the name of an output that has a link, the name of the tensor of its logits.
        softmax_names: The outputs whose link is a softmax.
    """

    def __init__(self, nodes: list[Any], constants: Mapping[str, Any]) -> None:
        self.logit_names: dict[str, str] = {}
        self.softmax_names: set[str] = set()
        self._nodes = nodes
        self._constants = constants

    def remove_links(self, output_names: list[str]) -> None:
        for name in output_names:
            links: list[Any] = []
            if logit_name := self._copy_without_link(name, links):
                self.logit_names[name] = logit_name
                if "Softmax" in links[0].op_type or _get_post_transform(links[0]) == b"SOFTMAX":
                    self.softmax_names.add(name)
            elif links:
                raise InvalidCircuitError(
                    f"logits=True, but only a part of output {name!r} ends in a sigmoid or "
                    "softmax; export its parts as separate outputs"
                )
            elif len(output_names) == 1 and not self._ends_in_layer(name):
                raise InvalidCircuitError(
                    f"logits=True, but output {name!r} is that of neither a sigmoid, a softmax "
                    "nor a linear layer"
                )

    def _copy_without_link(self, name: str, links: list[Any]) -> str | None:
        """Return the tensor of the logits of `name`, if it has any. Adds their links to `links`."""
        node = next((node for node in self._nodes if name in node.output), None)
        if node is None:
            return None
        if node.op_type in _LINKS:
            links.append(node)
            return str(node.input[0])
        copy = onnx.NodeProto()
        copy.CopyFrom(node)
        minuend = self._constants.get(node.input[0]) if node.op_type == "Sub" else None
        if _get_post_transform(node) in (b"LOGISTIC", b"SOFTMAX"):
            links.append(node)
            next(item for item in copy.attribute if item.name == "post_transform").s = b"NONE"
            return self._append_node(copy, name)
        if node.op_type == "Normalizer" or (minuend is not None and (minuend == 1).all()):
            # The logit of 1 - p is minus that of p.
            operator = "Neg" if node.op_type == "Sub" else "Identity"
            copy = onnx.helper.make_node(operator, node.input[-1:], [name])
        elif node.op_type not in (*_TRANSPARENT_OPERATORS, "Concat"):
            return None
        data_count = len(copy.input) if node.op_type == "Concat" else 1
        parts = [self._copy_without_link(part, links) for part in copy.input[:data_count]]
        if None in parts:
            return None
        copy.input[:data_count] = [part for part in parts if part is not None]
        return self._append_node(copy, name)

    def _append_node(self, node: Any, output_name: str) -> str:
        """Append `node` under new names, and return that of its output `output_name`."""
        suffix = f"/keylease_logit_{len(self._nodes)}"
        node.name += suffix
        node.output[:] = [name and name + suffix for name in node.output]
        self._nodes.append(node)
        return output_name + suffix

    def _ends_in_layer(self, name: str) -> bool:
        node = find_source(self._nodes, name)
        if node is not None and node.op_type in (*_LINEAR_OPERATORS, "Concat"):
            quantifier = all if node.op_type == "Concat" else any
            return quantifier(map(self._ends_in_layer, node.input))
        return node is not None and node.op_type in _LAYERS + _MODELS


def _get_post_transform(node: Any) -> bytes | None:
    return next((item.s for item in node.attribute if item.name == "post_transform"), None)
