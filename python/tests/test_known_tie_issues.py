"""Expected failures for comparisons that tie in a circuit, but not in NumPy."""

import json

import numpy as np
from isolated_cluster import KnownIssueError
from test_known_issues import HAS_TRIGGER, mark_known_issue

import keylease


@mark_known_issue("threshold-beside-a-function", strict=True)
def test_a_threshold_beside_a_logarithm_is_no_tie_in_a_json_circuit():
    threshold = np.nextafter(np.log(7), 9) if HAS_TRIGGER else np.log(7.5)
    description = {
        "name": "level",
        "inputs": [{"name": "x", "length": 1, "min": 1, "max": 9, "resolution": 1}],
        "nodes": [
            {"name": "y", "op": "log", "inputs": ["x"]},
            {"name": "output", "op": "greater_equal", "inputs": ["y"], "constant": threshold},
        ],
        "outputs": ["output"],
    }
    if keylease.Circuit(json.dumps(description)).evaluate([[7]])["output"].item() != 0:
        raise KnownIssueError("log(7) ties with the next double")


@mark_known_issue("computed-fraction-of-a-count", strict=True)
def test_a_computed_fraction_of_a_root_of_a_count_is_no_tie():
    factor = 1 - 0.8 if HAS_TRIGGER else 0.15
    x = keylease.Input("x", 1, minimum=0, maximum=1, resolution=1)
    count = x.count_records()
    flag = x.sum_records() > np.sqrt(count * count) * factor
    circuit = keylease.Circuit.from_outputs("rate", flag, max_error=0.2, max_records=10)
    if circuit.evaluate([[1]] * 2 + [[0]] * 8)["output"].item() != 1:
        raise KnownIssueError("2 ties with 10 * (1 - 0.8)")
