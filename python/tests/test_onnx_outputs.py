"""ONNX networks with several inputs or outputs keep the meaning and the name of each."""

import numpy as np
import pandas as pd
import pytest
from onnx import TensorProto, helper, numpy_helper
from scipy.special import expit

import keylease

WEIGHTS = {"risk_weights": [[1], [-0.5], [2]], "cost_weights": [[2], [1], [0.5]]}
RECORDS = np.random.default_rng(0).uniform(-1, 1, (20, 3)).astype(np.float32)
SCORES, COSTS = (RECORDS @ np.float32(weights) for weights in WEIGHTS.values())


def make_model(nodes, output_names, input_sizes=None):
    """The network has the tensors "score", its sigmoid "risk", and "cost", before `nodes`."""
    input_sizes = input_sizes or {"input": 3}
    heads = [
        helper.make_node("Concat", list(input_sizes), ["features"], axis=1),
        helper.make_node("MatMul", ["features", "risk_weights"], ["score"]),
        helper.make_node("Sigmoid", ["score"], ["risk"]),
        helper.make_node("MatMul", ["features", "cost_weights"], ["cost"]),
    ]
    graph = helper.make_graph(
        heads + nodes,
        "heads",
        [
            helper.make_tensor_value_info(name, TensorProto.FLOAT, ["batch", size])
            for name, size in input_sizes.items()
        ],
        [helper.make_tensor_value_info(name, TensorProto.FLOAT, None) for name in output_names],
        [numpy_helper.from_array(np.float32(array), name) for name, array in WEIGHTS.items()],
    )
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 20)], ir_version=9)


def test_logits_change_only_the_outputs_that_end_in_a_link():
    nodes = [
        helper.make_node("Mul", ["risk", "cost"], ["expected_cost"]),
        helper.make_node("Identity", ["risk"], ["x"]),
    ]
    expected = {"risk": SCORES, "expected_cost": expit(SCORES) * COSTS, "x": SCORES, "cost": COSTS}
    model = make_model(nodes, list(expected))
    outputs = keylease.convert_onnx(model, "heads", samples=RECORDS, logits=True).evaluate(RECORDS)
    assert list(outputs) == list(expected)
    np.testing.assert_allclose(list(outputs.values()), list(expected.values()), atol=1e-5)


@pytest.mark.parametrize("output_names", [["joined"], ["joined", "cost"]])
def test_output_with_a_link_on_only_one_part_has_no_logits(output_names):
    model = make_model(
        [helper.make_node("Concat", ["risk", "cost"], ["joined"], axis=1)], output_names
    )
    with pytest.raises(keylease.InvalidCircuitError, match="only a part of output 'joined'"):
        keylease.convert_onnx(model, "heads", samples=RECORDS, logits=True)


def test_sample_column_with_the_name_of_another_input_is_refused():
    model = make_model([], ["cost"], {"age": 1, "laboratory": 2})
    samples = pd.DataFrame(RECORDS, columns=["age", "sodium", "urea"])
    circuit = keylease.convert_onnx(model, "cost", samples=samples)
    shuffled = samples[["sodium", "urea", "age"]]
    np.testing.assert_allclose(circuit.evaluate(shuffled)["cost"], COSTS, atol=1e-5)
    with pytest.raises(keylease.InvalidCircuitError, match="'age' of samples"):
        keylease.convert_onnx(model, "cost", samples=shuffled)


def make_pooling_model(traced_arguments=None):
    """Return what PyTorch exports for `AvgPool2d(2)`, with any `divisor_override`."""
    node = helper.make_node("AveragePool", ["image"], ["mean"], kernel_shape=[2, 2])
    if traced_arguments is not None:
        call = (
            "%avg_pool2d : [num_users=1] = call_function[target=torch.ops.aten.avg_pool2d.default]"
        )
        arguments = f"(args = (%input, [2, 2], [2, 2]{traced_arguments}), kwargs = {{}})"
        node.metadata_props.add(key="pkg.torch.onnx.fx_node", value=call + arguments)
    graph = helper.make_graph(
        [node],
        "pooling",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, ["batch", 1, 2, 2])],
        [helper.make_tensor_value_info("mean", TensorProto.FLOAT, None)],
    )
    return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 20)], ir_version=10)


def test_divisor_that_the_exporter_dropped_is_refused():
    for arguments in ("", ", [0, 0], False, False"):
        circuit = keylease.convert_onnx(make_pooling_model(arguments), "pool", minimum=0, maximum=1)
        assert circuit.evaluate([1, 1, 1, 0])["mean"] == 0.75
    model = make_pooling_model(", [0, 0], False, True, 3")
    with pytest.raises(keylease.InvalidCircuitError, match="divisor_override"):
        keylease.convert_onnx(model, "pool", minimum=0, maximum=1)
