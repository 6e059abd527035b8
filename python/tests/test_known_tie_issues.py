"""An expected failure for a threshold that a JSON circuit cannot tell from a function's value."""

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
