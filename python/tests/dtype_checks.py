"""Lets a test pass float64 records in place of a CSV file, which has no dtypes to check."""

import json

import keylease


def remove_dtype_checks(circuit):
    document = json.loads(circuit.json_text)
    document["inputs"][0].pop("dtype_groups", None)
    for element in document["inputs"][0]["preprocessing"]:
        element.pop("requires_float32", None)
    return keylease.Circuit(json.dumps(document))
