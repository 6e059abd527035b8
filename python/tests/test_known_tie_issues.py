"""An expected failure for a computed cutoff that ties in the plan, but not in the reference."""

import json

from isolated_cluster import KnownIssueError
from test_known_issues import mark_known_issue

import keylease


@mark_known_issue("cutoff-ties-only-in-the-plan", strict=True)
def test_a_cutoff_in_the_bias_of_an_operand_agrees_with_the_reference(client):
    affine = {"op": "affine", "inputs": ["x"]}
    description = {
        "name": "rise",
        "max_error": 0.2,
        "inputs": [{"name": "x", "length": 2, "min": 1, "max": 384, "resolution": 0.1}],
        "nodes": [
            {"name": "a", **affine, "weights": [[1, 0]]},
            {"name": "b", **affine, "weights": [[0, 1]], "bias": [256.2 - 255.8]},
            {"name": "output", "op": "greater", "inputs": ["a", "b"]},
        ],
        "outputs": ["output"],
    }
    circuit = keylease.Circuit(json.dumps(description))
    expected = circuit.evaluate([[1.4, 1]])["output"].item()
    client.register_circuit(circuit)
    client.generate_keys()
    actual = round(client.run("rise", [[1.4, 1]]).values.item())
    if actual != expected:
        raise KnownIssueError(f"the result is {actual}, and the reference gives {expected}")
