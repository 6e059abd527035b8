"""The ONNX operators of neural networks, on arrays of features with a batch size of 1."""

import functools
import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from keylease._conversion.builder import CircuitBuilder
from keylease._conversion.features import (
    TO_FLOAT32,
    TO_INTEGER,
    ColumnFeature,
    Combination,
    Feature,
    Scaling,
)
from keylease._conversion.onnx_types import convert_element_type, describe_type
from keylease.errors import InvalidCircuitError
from keylease.functions import erf, exp, log, relu, sigmoid, sqrt, tanh
from keylease.values import Value

# Constants, or features if its dtype is object.
Tensor = NDArray[Any]
# Takes the builder, the attributes and the inputs. An omitted input is None.
Operator = Callable[..., Tensor]

_NO_BOUND = 1e38
_TRAINING_REFUSAL = "the model was exported in training mode; call its eval() first"


class Attributes(dict[str, Any]):
    """A node's attributes, and the `dtype` of its first input that depends on the record."""

    dtype: np.dtype[Any]
    # The version of the node's operator set.
    opset_version: int


def has_features(tensor: object) -> bool:
    return (
        isinstance(tensor, np.ndarray)
        and tensor.dtype == object
        and any(isinstance(item, ColumnFeature | Combination) for item in tensor.flat)
    )


def make_tensor(features: Sequence[Feature], shape: Sequence[int] = (1, -1)) -> Tensor:
    return np.fromiter(features, object, len(features)).reshape(shape)


def list_features(tensor: Tensor) -> list[Feature]:
    if has_features(tensor):
        return list(tensor.flat)
    return [Combination({}, float(number)) for number in tensor.flat]


def get_constant(tensor: Tensor, description: str) -> Tensor:
    if has_features(tensor):
        raise InvalidCircuitError(f"{description} must be constant")
    return tensor


def apply_scalings(builder: CircuitBuilder, tensor: Tensor, **fields: Any) -> Tensor:
    """Scale each element by the `Scaling` of its `fields`, which are broadcast."""
    tensor, *arrays = np.broadcast_arrays(tensor, *fields.values())
    dtype = np.float32 if arrays[0].dtype == np.float32 else np.float64
    scaled = []
    for feature, *numbers in zip(tensor.flat, *(array.flat for array in arrays), strict=True):
        constants: dict[str, Any] = dict(zip(fields, map(float, numbers), strict=True))
        scaled.append(builder.scale(feature, Scaling(**constants, dtype=dtype)))
    return make_tensor(scaled, tensor.shape)


def round_tensor(builder: CircuitBuilder, tensor: Tensor, rounding: Scaling) -> Tensor:
    return make_tensor(
        [builder.scale(item, rounding) for item in list_features(tensor)], tensor.shape
    )


def _map_tensors(builder: CircuitBuilder, function: Callable[..., Any], *tensors: Tensor) -> Tensor:
    """Apply an element-wise `function` under encryption. Constant operands stay constants."""
    arrays = np.broadcast_arrays(*tensors)
    is_encrypted = list(map(has_features, arrays))

    def call_function(*values: Value) -> Any:
        remaining = iter(values)
        return function(
            *(
                next(remaining) if encrypted else array.ravel()
                for array, encrypted in zip(arrays, is_encrypted, strict=True)
            )
        )

    operands = [list_features(array) for array in arrays if has_features(array)]
    return make_tensor(builder.apply(call_function, *operands), arrays[0].shape)


def _make_elementwise(function: Callable[..., Any]) -> Operator:
    return lambda builder, _attributes, *tensors: _map_tensors(builder, function, *tensors)


def _make_variadic(function: Callable[..., Any]) -> Operator:
    def reduce_inputs(builder: CircuitBuilder, _attributes: Attributes, *tensors: Tensor) -> Tensor:
        ordered = sorted(tensors, key=has_features, reverse=True)
        return functools.reduce(functools.partial(_map_tensors, builder, function), ordered)

    return reduce_inputs


def _add(builder: CircuitBuilder, _attributes: Attributes, left: Tensor, right: Tensor) -> Tensor:
    if not has_features(left):
        left, right = right, left
    if not has_features(right):
        return apply_scalings(builder, left, offset=right)
    left, right = np.broadcast_arrays(left, right)
    sums = [builder.combine(pair, [1, 1]) for pair in zip(left.flat, right.flat, strict=True)]
    return make_tensor(sums, left.shape)


def _subtract(
    builder: CircuitBuilder, attributes: Attributes, left: Tensor, right: Tensor
) -> Tensor:
    negated = apply_scalings(builder, right, factor=-1) if has_features(right) else -right
    return _add(builder, attributes, left, negated)


def _multiply(
    builder: CircuitBuilder, _attributes: Attributes, left: Tensor, right: Tensor
) -> Tensor:
    if not has_features(left):
        left, right = right, left
    if has_features(right):
        return _map_tensors(builder, operator.mul, left, right)
    return apply_scalings(builder, left, factor=right)


def _divide(builder: CircuitBuilder, attributes: Attributes, left: Tensor, right: Tensor) -> Tensor:
    is_integer = attributes.dtype.kind != "f"
    if has_features(right):
        if is_integer:
            raise InvalidCircuitError("the divisor of integers must be constant")
        return _map_tensors(builder, np.divide, left, right)
    if not right.all():
        raise InvalidCircuitError("the divisor contains zero")
    quotients = apply_scalings(builder, left, divisor=right)
    return round_tensor(builder, quotients, TO_INTEGER) if is_integer else quotients


def _raise_to_power(
    builder: CircuitBuilder, _attributes: Attributes, base: Tensor, exponent: Tensor
) -> Tensor:
    if get_constant(exponent, "the exponent").size != 1:
        raise InvalidCircuitError("the exponent must be one number")
    return _map_tensors(builder, lambda value: value ** exponent.item(), base)


def _clip(
    builder: CircuitBuilder, attributes: Attributes, tensor: Tensor, *bounds: Tensor | None
) -> Tensor:
    lower, upper, *_ = (*bounds, None, None) if bounds else map(attributes.get, ("min", "max"))
    # Exporters write an absent bound as infinity, or as the greatest number of the type.
    if lower is not None and get_constant(lower, "min") <= -_NO_BOUND:
        lower = None
    if upper is not None and get_constant(upper, "max") >= _NO_BOUND:
        upper = None
    if lower is None and upper is None:
        return tensor
    return _map_tensors(builder, lambda value: np.clip(value, lower, upper), tensor)


def _apply_dropout(
    _builder: CircuitBuilder, _attributes: Attributes, tensor: Tensor, *options: Tensor | None
) -> Tensor:
    if len(options) > 1 and options[1] is not None and options[1].any():
        raise InvalidCircuitError(_TRAINING_REFUSAL)
    return tensor


def _apply_leaky_relu(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    slope = attributes.get("alpha", 0.01)
    return _map_tensors(builder, lambda value: slope * value + (1 - slope) * relu(value), tensor)


def _apply_gelu(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    def compute_gelu(value: Value) -> Value:
        if attributes.get("approximate") == "tanh":
            return value * (1 + tanh(math.sqrt(2 / math.pi) * (value + 0.044715 * value**3))) / 2
        return value * (1 + erf(value / math.sqrt(2))) / 2

    return _map_tensors(builder, compute_gelu, tensor)


def _apply_softmax(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    axis = attributes.get("axis", -1) % tensor.ndim
    if axis == 0 or tensor.shape[axis] != tensor.size:
        raise InvalidCircuitError("it must cover all of a record's elements")
    return make_tensor(builder.apply_softmax(list_features(tensor)), tensor.shape)


def _cast(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    source, target = attributes.dtype, convert_element_type(attributes["to"])
    if target == np.float32 and source.kind != "O":
        return round_tensor(builder, tensor, TO_FLOAT32)
    if source == target or ("O" not in (source.kind, target.kind) and np.can_cast(source, target)):
        return tensor
    # A narrower integer would wrap around.
    if source.kind == "O" or target not in (np.int32, np.int64):
        raise InvalidCircuitError(
            f"from {describe_type(source)} to {describe_type(target)} is not supported"
        )
    return round_tensor(builder, tensor, TO_INTEGER) if source.kind == "f" else tensor


def _multiply_matrices(
    builder: CircuitBuilder, _attributes: Attributes, left: Tensor, right: Tensor
) -> Tensor:
    weights = get_constant(right, "the second operand")
    if weights.ndim > 2:
        raise InvalidCircuitError("the second operand has more than two dimensions")
    rows = left.reshape(-1, left.shape[-1])
    features = [feature for row in rows for feature in builder.apply_affine(list(row), weights.T)]
    return make_tensor(features, (*left.shape[:-1], *weights.shape[1:]))


def _apply_gemm(
    builder: CircuitBuilder,
    attributes: Attributes,
    left: Tensor,
    right: Tensor,
    bias: Tensor | None = None,
) -> Tensor:
    weights = attributes.get("alpha", 1) * get_constant(right, "the second operand").astype(float)
    product = _multiply_matrices(
        builder,
        attributes,
        left.T if attributes.get("transA") else left,
        weights.T if attributes.get("transB") else weights,
    )
    if bias is None:
        return product
    return _add(builder, attributes, product, attributes.get("beta", 1) * get_constant(bias, "C"))


def _normalize_batch(
    builder: CircuitBuilder, attributes: Attributes, tensor: Tensor, *statistics: Tensor
) -> Tensor:
    if attributes.get("training_mode"):
        raise InvalidCircuitError(_TRAINING_REFUSAL)
    if not attributes.get("spatial", 1):
        raise InvalidCircuitError("spatial=0 is not supported")
    statistics = tuple(get_constant(array, "each statistic") for array in statistics)
    shape = (-1, *[1] * (tensor.ndim - 2))
    factor, offset, mean, variance = (array.astype(float).reshape(shape) for array in statistics)
    deviation = np.sqrt(variance + attributes.get("epsilon", 1e-5))
    return apply_scalings(
        builder, tensor, shift=mean, divisor=deviation, factor=factor, offset=offset
    )


def _normalize_layer(
    builder: CircuitBuilder,
    attributes: Attributes,
    tensor: Tensor,
    factor: Tensor,
    offset: Tensor | None = None,
) -> Tensor:
    axis = attributes.get("axis", -1) % tensor.ndim
    if axis == 0 or math.prod(tensor.shape[axis:]) != tensor.size:
        raise InvalidCircuitError("it must cover all of a record's elements")
    epsilon = attributes.get("epsilon", 1e-5)
    features = list_features(tensor)
    mean = builder.combine(features, [1 / tensor.size] * tensor.size)
    centered = [builder.combine([feature, mean], [1, -1]) for feature in features]
    # The compiler recognizes this form.
    normalized = builder.apply(lambda x: x / sqrt((x * x).mean() + epsilon), centered)
    return apply_scalings(
        builder,
        make_tensor(normalized, tensor.shape),
        factor=get_constant(factor, "the scale").astype(float),
        offset=0 if offset is None else get_constant(offset, "the bias").astype(float),
    )


def _list_windows(tensor: Tensor, attributes: Attributes, kernel_shape: Sequence[int]) -> Tensor:
    """Return flat indexes into `tensor`, by channel, output position and kernel element.

    Padding has the index -1.
    """
    rank = len(kernel_shape)
    dilations, strides = (attributes.get(name, [1] * rank) for name in ("dilations", "strides"))
    spans = [(size - 1) * step + 1 for size, step in zip(kernel_shape, dilations, strict=True)]
    pads = attributes.get("pads", [0] * 2 * rank)
    if (mode := attributes.get("auto_pad", "")).startswith("SAME"):
        if max(dilations) > 1:
            raise InvalidCircuitError(f"auto_pad {mode} with dilations is not supported")
        totals = np.maximum(np.array(spans) - 1 - (np.array(tensor.shape[2:]) - 1) % strides, 0)
        leading = totals // 2 if mode == "SAME_UPPER" else totals - totals // 2
        pads = [*leading, *(totals - leading)]
    elif attributes.get("ceil_mode"):
        if attributes.get("count_include_pad") or mode == "VALID":
            raise InvalidCircuitError("ceil_mode with count_include_pad or VALID is not supported")
        # A further window is completed, unless it would start in the padding.
        ends = np.array(tensor.shape[2:]) + pads[:rank]
        last_starts = ends + pads[rank:] - spans
        extras = -last_starts % strides
        pads = [*pads[:rank], *(pads[rank:] + extras * (last_starts + extras < ends))]
    indexes = np.pad(
        np.arange(tensor.size).reshape(tensor.shape[1:]),
        [(0, 0), *zip(pads[:rank], pads[rank:], strict=True)],
        constant_values=-1,
    )
    windows = sliding_window_view(indexes, spans, tuple(range(1, rank + 1)))
    steps = [1, *strides, *dilations]
    windows = windows[tuple(slice(None, None, step) for step in steps)]
    return windows.reshape(*windows.shape[: rank + 1], -1)


def _convolve(
    builder: CircuitBuilder,
    attributes: Attributes,
    tensor: Tensor,
    kernels: Tensor,
    bias: Tensor | None = None,
) -> Tensor:
    windows = _list_windows(tensor, attributes, get_constant(kernels, "the kernel").shape[2:])
    padded = np.append(tensor, make_tensor([Combination({})]))
    groups = np.split(windows, attributes.get("group", 1))
    outputs = []
    for channel, kernel in enumerate(kernels):
        group = np.moveaxis(groups[channel * len(groups) // len(kernels)], 0, -2)
        offset = 0 if bias is None else get_constant(bias, "the bias")[channel]
        outputs += [
            builder.combine(padded[window], kernel.flat, offset)
            for window in group.reshape(-1, kernel.size)
        ]
    return make_tensor(outputs, (1, len(kernels), *windows.shape[1:-1]))


def _pool_average(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    windows = _list_windows(tensor, attributes, attributes.get("kernel_shape", tensor.shape[2:]))
    outputs = []
    for window in windows.reshape(-1, windows.shape[-1]):
        features = tensor.ravel()[window[window >= 0]]
        count = len(window) if attributes.get("count_include_pad") else len(features)
        outputs.append(builder.combine(features, [1 / count] * len(features)))
    return make_tensor(outputs, (1, *windows.shape[:-1]))


def _reduce_maximum(builder: CircuitBuilder, candidates: Tensor) -> Tensor:
    """Return the maximum along the last axis."""
    # The ReLU of a maximum takes fewer kinks than the maximum of ReLUs.
    if arguments := builder.find_relu_arguments(list_features(candidates)):
        maximums = _reduce_maximum(builder, make_tensor(arguments, candidates.shape))
        return _map_tensors(builder, relu, maximums)
    while (count := candidates.shape[-1]) > 1:
        half = math.ceil(count / 2)
        candidates = _map_tensors(
            builder, np.maximum, candidates[..., :half], candidates[..., -half:]
        )
    return candidates[..., 0]


def _pool_maximum(builder: CircuitBuilder, attributes: Attributes, tensor: Tensor) -> Tensor:
    windows = _list_windows(tensor, attributes, attributes.get("kernel_shape", tensor.shape[2:]))
    # Padding repeats an element of its window.
    candidates = tensor.ravel()[np.where(windows >= 0, windows, windows.max(-1, keepdims=True))]
    return _reduce_maximum(builder, candidates)[np.newaxis]


def _reduce_sum(builder: CircuitBuilder, rows: Tensor, weight: float = 1) -> Tensor:
    return make_tensor([builder.combine(row, [weight] * len(row)) for row in rows])


def _make_reduction(reduce_rows: Callable[[CircuitBuilder, Tensor], Tensor]) -> Operator:
    def reduce_axes(
        builder: CircuitBuilder, attributes: Attributes, tensor: Tensor, axes: Any = None
    ) -> Tensor:
        axes = attributes.get("axes", []) if axes is None else get_constant(axes, "axes").tolist()
        if not axes and attributes.get("noop_with_empty_axes"):
            return tensor
        if not axes or any(axis % tensor.ndim == 0 for axis in axes):
            raise InvalidCircuitError("it combines the records of a batch")
        shape = (
            np.zeros(tensor.shape).sum(tuple(axes), keepdims=attributes.get("keepdims", 1)).shape
        )
        rows = np.moveaxis(tensor, axes, range(-len(axes), 0)).reshape(math.prod(shape), -1)
        return reduce_rows(builder, rows).reshape(shape)

    return reduce_axes


def _select_where(
    _builder: CircuitBuilder, _attributes: Attributes, condition: Tensor, *choices: Tensor
) -> Tensor:
    first, second = (make_tensor(list_features(choice), choice.shape) for choice in choices)
    return np.where(get_constant(condition, "the condition"), first, second)


OPERATORS: dict[str, Operator] = {
    "Abs": _make_elementwise(abs),
    "Add": _add,
    "AveragePool": _pool_average,
    "BatchNormalization": _normalize_batch,
    "Cast": _cast,
    "Clip": _clip,
    "Conv": _convolve,
    "Div": _divide,
    "Dropout": _apply_dropout,
    "Erf": _make_elementwise(erf),
    "Exp": _make_elementwise(exp),
    "Gelu": _apply_gelu,
    "Gemm": _apply_gemm,
    "GlobalAveragePool": _pool_average,
    "GlobalMaxPool": _pool_maximum,
    "LayerNormalization": _normalize_layer,
    "LeakyRelu": _apply_leaky_relu,
    "Log": _make_elementwise(log),
    "MatMul": _multiply_matrices,
    "Max": _make_variadic(np.maximum),
    "MaxPool": _pool_maximum,
    "Min": _make_variadic(np.minimum),
    "Mul": _multiply,
    "Neg": lambda builder, _attributes, tensor: apply_scalings(builder, tensor, factor=-1),
    "Pow": _raise_to_power,
    "Reciprocal": _make_elementwise(np.reciprocal),
    "ReduceMax": _make_reduction(_reduce_maximum),
    "ReduceMean": _make_reduction(
        lambda builder, rows: _reduce_sum(builder, rows, 1 / rows.shape[1])
    ),
    "ReduceSum": _make_reduction(_reduce_sum),
    "Relu": _make_elementwise(relu),
    "Sigmoid": _make_elementwise(sigmoid),
    "Softmax": _apply_softmax,
    "Softplus": _make_elementwise(lambda value: log(1 + exp(value))),
    "Sqrt": _make_elementwise(sqrt),
    "Sub": _subtract,
    "Tanh": _make_elementwise(tanh),
    "Where": _select_where,
}
