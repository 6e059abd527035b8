"""Expected failures for computed cutoffs that tie in the plan, but not in the reference."""

import numpy as np
from isolated_cluster import KnownIssueError
from test_known_issues import mark_known_issue

import keylease


def check_result(client, circuit, records, expected):
    """Raise KnownIssueError unless the reference and the encrypted run give `expected`."""
    reference = circuit.evaluate(records)["output"].item()
    client.register_circuit(circuit)
    client.generate_keys()
    actual = round(client.run(circuit.name, np.array(records)).values.item())
    if not actual == reference == expected:
        raise KnownIssueError(f"encrypted={actual}, reference={reference}, expected={expected}")


@mark_known_issue("cutoff-ties-only-in-the-plan", strict=True)
def test_a_cutoff_that_is_added_to_an_operand_agrees_with_numpy(client):
    x = keylease.Input("x", 2, minimum=1, maximum=384, resolution=0.1)
    cutoff = 256.2 - 255.8
    circuit = keylease.Circuit.from_outputs("rise", x[0] > x[1] + cutoff, max_error=0.2)
    check_result(client, circuit, [[1.4, 1]], expected=int(1 + cutoff < 1.4))


@mark_known_issue("cutoff-ties-only-in-the-plan", strict=True)
def test_a_cutoff_of_a_statistic_agrees_with_numpy(client):
    x = keylease.Input("x", 2, minimum=1, maximum=261, resolution=0.1)
    cutoff = (256.8 - 255.2) / 7 / 0.2
    output = ((x[0] - x[1]) / 7 / 0.2).sum_records() >= cutoff
    circuit = keylease.Circuit.from_outputs("total", output, max_error=0.2, max_records=2)
    check_result(client, circuit, [[2.6, 1]], expected=int(cutoff <= (2.6 - 1) / 7 / 0.2))
