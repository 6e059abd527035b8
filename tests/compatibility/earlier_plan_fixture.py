"""An archive with jobs and batches of circuits that 0.5.0 compiled wrongly, and of similar ones."""

import json
import math

from commands import CERTIFICATE_DAYS, create_tenant

TENANT = "north"
HOME = ["--home", TENANT]
VALUES = [0, 1, 2, 3, 4]
MAX_ERROR = 0.01


def make_tree(threshold):
    tree = {"features": [0], "thresholds": [threshold], "left": [-1], "right": [-2]}
    return [{"op": "tree_ensemble", "trees": [{**tree, "leaves": [0, 1]}]}]


def make_comparison(threshold):
    return [{"op": "greater_equal", "constant": threshold}]


LOGITS = [{"op": "affine", "weights": [[0.5], [0]]}, {"op": "tanh"}]

# By circuit name: the operations, which form a chain, and the function of the first output column.
AFFECTED_CIRCUITS = {
    "softmax": ([*LOGITS, {"op": "softmax"}], lambda x: 1 / (1 + math.exp(-math.tanh(x / 2)))),
    "epsilon": (make_comparison(1e-15), lambda x: x > 0),
    "at-least": (make_tree(math.nextafter(3, 0)), lambda x: x >= 3),
}
UNAFFECTED_CIRCUITS = {
    "link": (LOGITS, lambda x: math.tanh(x / 2)),
    "tie": (make_comparison(3), lambda x: x >= 3),
    "ratio": ([{"op": "sqrt"}, *make_comparison(2)], lambda x: x >= 4),
    "above": (make_tree(3), lambda x: x > 3),
}
CIRCUITS = AFFECTED_CIRCUITS | UNAFFECTED_CIRCUITS


def describe_circuit(name):
    nodes = [
        {"name": f"y{index}", "inputs": [f"y{index - 1}" if index else "x"], **operation}
        for index, operation in enumerate(CIRCUITS[name][0])
    ]
    description = {"name": "x", "length": 1, "columns": ["x"], "min": 0, "max": 4, "resolution": 1}
    return {
        "name": name,
        "max_error": MAX_ERROR,
        "link": "client",
        "inputs": [description],
        "nodes": nodes,
        "outputs": [nodes[-1]["name"]],
    }


def create_cluster(commands):
    directory = commands.directory
    (directory / "records.csv").write_text("".join(f"{value}\n" for value in ["x", *VALUES]))
    options = "--workers=1 --worker-threads=2 --key-budget=256MB --allow-insecure-parameters"
    commands.run("cluster", "up", "cluster", *options.split())
    commands.run("cluster", "renew-certificates", "cluster", "--days", CERTIFICATE_DAYS)
    create_tenant(commands, TENANT)
    for name in CIRCUITS:
        (directory / f"{name}.json").write_text(json.dumps(describe_circuit(name)))
        commands.run("circuit", "register", f"{name}.json", *HOME)
    commands.run("keys", "generate", "--parameters=model-256", *HOME)
    job_ids = {}
    for name in CIRCUITS:
        arguments = [name, "--input=records.csv", *HOME]
        job_ids[name] = commands.run("run", *arguments, "--output=result.csv")["job_id"]
        commands.run("encrypt", *arguments, f"--output={name}.batch")
    (directory / "jobs.json").write_text(json.dumps(job_ids))
