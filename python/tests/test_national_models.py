"""The models that the scenario `national` embeds are what the converters give today."""

import json
import runpy
from pathlib import Path

import pytest

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"


def count_splits(circuit):
    trees = [tree for node in circuit["nodes"] for tree in node.get("trees", [])]
    return sum(len(tree["features"]) for tree in trees)


def describe_structure(circuit):
    """Return what no rounding of the training can change."""
    fields = {
        name: circuit.get(name)
        for name in ("max_error", "input_encoding", "link", "merge_jobs", "outputs")
    }
    nodes = [(node["op"], sorted(node), len(node.get("trees", []))) for node in circuit["nodes"]]
    return fields, nodes, [(sorted(item), item["length"]) for item in circuit["inputs"]]


def test_embedded_models_equal_new_conversions(monkeypatch):
    monkeypatch.syspath_prepend(BENCH_DIRECTORY)
    script = runpy.run_path(str(BENCH_DIRECTORY / "convert_national_models.py"))
    embedded = {
        path.stem: json.loads(path.read_text()) for path in script["MODEL_DIRECTORY"].glob("*.json")
    }
    converted = {item.name: json.loads(item.json_text) for item in script["convert_models"]()}
    assert sorted(converted) == sorted(embedded)
    for name, circuit in converted.items():
        assert describe_structure(circuit) == describe_structure(embedded[name]), name
        assert count_splits(circuit) == pytest.approx(count_splits(embedded[name]), rel=0.05)
        if name in script["PUBLISHED_SCORES"]:
            assert circuit == embedded[name]
