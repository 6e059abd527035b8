"""The records and circuits of the archives, and the commands that act on one."""

import json
import math
import os
import subprocess
from pathlib import Path

RECORDS = [[math.sin(7 * row + column) for column in range(4)] for row in range(40)]
IDENTIFIERS = [f"patient-{row}" for row in range(len(RECORDS))]
COLUMNS = ["a", "b", "c", "d"]
WEIGHTS = [[math.cos(5 * row + 3 * column) for column in range(4)] for row in range(4)]


def multiply_matrix(matrix, vector):
    return [
        sum(weight * value for weight, value in zip(row, vector, strict=True)) for row in matrix
    ]


def map_records(function):
    return [function(record) for record in RECORDS]


# By circuit name: the operations, which form a chain, and the expected rows.
CIRCUITS = {
    "risk": (
        [{"op": "affine", "weights": WEIGHTS[:1]}, {"op": "sigmoid"}],
        map_records(lambda x: [1 / (1 + math.exp(-multiply_matrix(WEIGHTS, x)[0]))]),
    ),
    "matrix": (
        [{"op": "affine", "weights": WEIGHTS}],
        map_records(lambda x: multiply_matrix(WEIGHTS, x)),
    ),
    "rolling": (
        [{"op": "rolling_sum", "window": 3}],
        map_records(lambda x: [sum(x[:3]), sum(x[1:])]),
    ),
    "total": (
        [{"op": "sum_records"}],
        [[sum(column) for column in zip(*RECORDS, strict=True)]],
    ),
    "shared": ([{"op": "switch_key", "target": "partner"}], RECORDS),
    "shifted": ([{"op": "add", "constant": 2}], map_records(lambda x: [value + 2 for value in x])),
}

# By tenant name: its parameters and circuits.
TENANTS = {
    "north": ("model-256", ["risk", "matrix", "rolling", "total", "shared"]),
    "south": ("small", ["shifted"]),
}
CERTIFICATE_DAYS = "3650"


def describe_circuit(name):
    nodes = [
        {"name": f"y{index}", "inputs": [f"y{index - 1}" if index else "x"], **operation}
        for index, operation in enumerate(CIRCUITS[name][0])
    ]
    return {
        "name": name,
        "max_error": 0.01,
        "max_records": 100,
        "inputs": [{"name": "x", "length": 4, "columns": COLUMNS, "min": -1, "max": 1}],
        "nodes": nodes,
        "outputs": [nodes[-1]["name"]],
    }


def list_input_options(circuit):
    return ["--input", "records.csv", *([] if circuit == "total" else ["--id-column", "id"])]


def write_records(directory):
    rows = [["id", *COLUMNS], *([id, *x] for id, x in zip(IDENTIFIERS, RECORDS, strict=True))]
    (directory / "records.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))


class Commands:
    """Runs `keylease` in the directory of an archive."""

    def __init__(self, program_directory, directory):
        self.program = Path(program_directory).resolve() / "keylease"
        self.directory = directory
        self.environment = dict(os.environ)

    def run(self, *arguments, expect_success=True):
        process = subprocess.run(
            [self.program, *arguments, "--json"],
            cwd=self.directory,
            env=self.environment,
            capture_output=True,
            text=True,
        )
        assert (process.returncode == 0) == expect_success, (arguments, process)
        return json.loads(process.stdout)


def create_tenant(commands, tenant, *options):
    """The home has the tenant's name."""
    arguments = [tenant, "--cluster=cluster", "--home", tenant]
    commands.run("tenant", "create", *arguments, "--submission-window=0", *options)
    commands.run("tenant", "issue-certificate", *arguments, "--days", CERTIFICATE_DAYS)
