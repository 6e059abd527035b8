"""The command line, C++ and Python give the same answers and refusals for generated tables."""

import csv
import io
import json
import math
import os
import random
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
from pandas._libs.parsers import STR_NA_VALUES

import keylease

TABLE_COUNT = 24
MAX_ERROR = 0.01
CIRCUIT = {
    "name": "agreement",
    "max_error": MAX_ERROR,
    "inputs": [
        {
            "name": "x",
            "length": 4,
            "min": 0,
            "max": 20,
            "columns": ["dose", "größe", "smoker", "HER2+"],
            "preprocessing": [
                {"column": "dose", "missing": 7},
                {
                    "column": "größe",
                    "categories": ["groß", "mäßig", "2", "401.9"],
                    "codes": [1, 2, 3, 4],
                    "unknown": 5,
                    "missing": 6,
                },
                {"column": "smoker", "categories": ["smoker", "no", "None"], "codes": [1, 2, 3]},
                {"column": "HER2+"},
            ],
        }
    ],
    "nodes": [
        {"name": "y", "op": "multiply", "inputs": ["x"], "constant": 1},
        {"name": "y_0", "op": "sum", "inputs": ["x"]},
    ],
    "outputs": ["y", "y_0"],
}
OUTPUT_COLUMNS = ["y_0", "y_1", "y_2", "y_3", "y_0.1"]
MISSING_CELLS = [None, math.nan, "", " ", "NA", "N/A", "NULL", "None", " NA\u00a0"]


@dataclass(frozen=True)
class Column:
    """`valid_cells` has pairs of a cell and its element. A surrogate is an undecodable byte."""

    valid_labels: list[str]
    invalid_labels: list[str]
    valid_cells: list[tuple[object, float]]
    invalid_cells: list[object]


COLUMNS = [
    Column(
        ["dose", "Dose", " dose", "DOSE\u00a0"],
        ["doses"],
        [(0, 0), (2.5, 2.5), (13, 13), *((cell, 7) for cell in MISSING_CELLS)],
        ["high", 21, -1, math.inf],
    ),
    Column(
        ["größe", "Größe", "gro\u0308ße"],
        ["grosse"],
        [
            *(("groß", 1), ("groß\u00a0", 1), ("\tgroß ", 1), ("mäßig", 2), ("ma\u0308ßig", 2)),
            *((2, 3), ("2", 3), (401.9, 4), ("401.9", 4), ("klein", 5), (3, 5)),
            *((cell, 6) for cell in MISSING_CELLS),
        ],
        ["gro\udcdf", "m\ufffd\ufffdig", "2.0", "401.90", "Groß", "GROSS", "--", -(2**31)],
    ),
    Column(
        ["smoker", "Smoker"],
        ["smoker?"],
        [("smoker", 1), (" no", 2), ("None", 3)],
        ["yes", "NA", math.nan],
    ),
    Column(["HER2+", "her2+"], ["HER2-", "HER2.", "HER2_"], [(0, 0), (1, 1)], ["", None]),
]
# Each is in one table. The other tables are valid.
DEFECTS = [
    (index, kind, value)
    for index, column in enumerate(COLUMNS)
    for kind, values in (("label", column.invalid_labels), ("cell", column.invalid_cells))
    for value in values
]


@dataclass(frozen=True)
class Case:
    labels: list[str]
    rows: list[list[object]]
    # None for a refusal.
    expected: list[list[float]] | None


def generate_case(generator, defect=None):
    labels = [generator.choice(column.valid_labels) for column in COLUMNS]
    pairs = [
        [generator.choice(column.valid_cells) for column in COLUMNS]
        for _ in range(generator.randint(1, 12))
    ]
    rows = [[cell for cell, _ in row] for row in pairs]
    elements = [[element for _, element in row] for row in pairs]
    if defect:
        index, kind, value = defect
        (labels if kind == "label" else generator.choice(rows))[index] = value
    labels.append("note")
    for row in rows:
        row.append(generator.choice(["", "seen; stable", 'a "b", c', "401.9", "smoker"]))
    order = generator.sample(range(len(labels)), len(labels))
    return Case(
        ["patient", *(labels[index] for index in order)],
        [[f"P{number}", *(row[index] for index in order)] for number, row in enumerate(rows)],
        None if defect else [[*row, sum(row)] for row in elements],
    )


def encode_text(text):
    return text.encode(errors="surrogateescape")


def run_command_line(client, case, generator):
    text = io.StringIO()
    csv.writer(text, delimiter=generator.choice(",;\t")).writerows([case.labels, *case.rows])
    program = Path(sys.executable).with_name("keylease")
    process = subprocess.run(
        [program, "run", CIRCUIT["name"], "--input", "-", "--output", "-", "--json"],
        input=encode_text(text.getvalue()),
        capture_output=True,
        env=os.environ | {"KEYLEASE_HOME": str(client.home)},
    )
    if process.returncode != 0:
        return {"error": json.loads(process.stdout or process.stderr)["error"]["code"]}
    columns, *rows = csv.reader(io.StringIO(process.stdout.decode()))
    counts = json.loads(process.stderr)["unknown_category_counts"]
    return {"columns": columns, "rows": [list(map(float, row)) for row in rows], "counts": counts}


def run_python(client, case, generator):
    records = [dict(zip(case.labels, row, strict=True)) for row in case.rows]
    columns = {label: [record[label] for record in records] for label in case.labels}
    frame = pd.DataFrame(case.rows, columns=case.labels, dtype=object)
    try:
        result = client.run(CIRCUIT["name"], generator.choice([records, columns, frame]))
    except keylease.KeyleaseError as error:
        return {"error": error.code}
    return {
        "columns": result.columns,
        "rows": result.values.tolist(),
        "counts": result.unknown_category_counts,
    }


def run_cpp(program, client, cases):
    def encode_cell(cell):
        if isinstance(cell, str):
            return list(encode_text(cell))
        # JSON has no infinity.
        return None if cell is None or math.isnan(cell) else min(cell, sys.float_info.max)

    tables = [
        {"columns": case.labels, "rows": [list(map(encode_cell, row)) for row in case.rows]}
        for case in cases
    ]
    command = [program, client.home, CIRCUIT["name"]]
    return json.loads(subprocess.check_output(command, input=json.dumps(tables), text=True))


@pytest.fixture
def table_runner():
    """`make test` sets KEYLEASE_BUILD_DIRECTORY, so it never skips the test."""
    build_directory = os.environ.get("KEYLEASE_BUILD_DIRECTORY")
    program = Path(build_directory or Path(__file__).parents[2] / "build", "tests/bin/table_runner")
    if not build_directory and not program.exists():
        pytest.skip("needs `make build-tests`")
    return program


def test_every_spelling_of_a_missing_value_is_missing_in_every_client(client, table_runner):
    client.register_circuit(keylease.Circuit(json.dumps(CIRCUIT)))
    client.generate_keys("model-512")
    texts = [*sorted(STR_NA_VALUES), "NaT", "\\N", "#NV", "#N/D"]
    rows = [[text, text, "no", 1] for text in texts]
    case = SimpleNamespace(labels=CIRCUIT["inputs"][0]["columns"], rows=rows)
    results = [
        run_command_line(client, case, random.Random(1)),
        run_python(client, case, random.Random(1)),
        *run_cpp(table_runner, client, [case]),
    ]
    for result in results:
        assert "rows" in result, result
        np.testing.assert_allclose(result["rows"], [[7, 6, 2, 1, 16]] * len(rows), atol=MAX_ERROR)


@pytest.mark.parametrize("text", ["#NA", "-nan", "#NV"])
def test_first_row_of_missing_values_is_no_header(client, text):
    preprocessing = [{"column": index, "missing": 7} for index in range(2)]
    fields = {"length": 2, "column_count": 2, "preprocessing": preprocessing}
    inputs = [{"name": "x", "min": 0, "max": 20, **fields}]
    client.register_circuit(keylease.Circuit(json.dumps(CIRCUIT | {"inputs": inputs})))
    client.generate_keys("model-512")
    case = SimpleNamespace(labels=[text, text], rows=[[1, 2]])
    result = run_command_line(client, case, random.Random(1))
    np.testing.assert_allclose(result["rows"], [[7, 7, 14], [1, 2, 3]], atol=MAX_ERROR)


@pytest.mark.parametrize("seed", [1, 2])
def test_clients_agree_on_generated_tables(client, table_runner, seed):
    client.register_circuit(keylease.Circuit(json.dumps(CIRCUIT)))
    client.generate_keys("model-512")
    generator = random.Random(seed)
    cases = [generate_case(generator, defect) for defect in [None] * TABLE_COUNT + DEFECTS]
    for case, cpp_result in zip(cases, run_cpp(table_runner, client, cases), strict=True):
        results = {
            "command line": run_command_line(client, case, generator),
            "C++": cpp_result,
            "Python": run_python(client, case, generator),
        }
        for name, result in results.items():
            context = f"{name} gave {result} for {case!a}"
            if case.expected is None:
                assert result.get("error") in ("INVALID_INPUT", "INPUT_OUT_OF_RANGE"), context
                continue
            assert result.get("columns") == OUTPUT_COLUMNS, context
            unknown_count = sum(row[1] == 5 for row in case.expected)
            assert result["counts"] == ({"größe": unknown_count} if unknown_count else {}), context
            np.testing.assert_allclose(
                result["rows"], case.expected, rtol=0, atol=MAX_ERROR, err_msg=context
            )


def test_clients_agree_on_the_summary_rows_of_a_statistic(client, table_runner):
    inputs = [{"name": "x", "length": 2, "min": 0, "max": 900, "columns": ["dose", "weight"]}]
    nodes = [{"name": "y", "op": "sum_records", "inputs": ["x"]}]
    fields = {"inputs": inputs, "nodes": nodes, "outputs": ["y"], "max_records": 20}
    client.register_circuit(keylease.Circuit(json.dumps(CIRCUIT | fields)))
    client.generate_keys("model-512")
    north = [["North", 12.5, 71.3], ["North", 31, 80.9], ["North", 7.25, 55.2]]
    south = [["South", 20, 93.1], ["South", 4.5, 62.7], ["South", 16, 77.7]]
    north_sums, south_sums = ["North", 50.75, 207.4], ["South", 40.5, 233.5]
    tables = [
        [*north, *south],
        [*north, north_sums, *south, south_sums],
        [north_sums, *north, south_sums, *south],
        [*north, *south, ["South", 91.25, 440.9]],
        [*north, *south, ["South", 15.2083, 73.4833]],
        [*north, *south, [None, 91.25, 440.9]],
        [*north, ["North Total", 1, 2], *south],
    ]
    cases = [SimpleNamespace(labels=["ward", "dose", "weight"], rows=rows) for rows in tables]
    generator = random.Random(1)
    for case, cpp_result in zip(cases, run_cpp(table_runner, client, cases), strict=True):
        for result in (
            run_command_line(client, case, generator),
            run_python(client, case, generator),
            cpp_result,
        ):
            if case is cases[0]:
                np.testing.assert_allclose(result["rows"], [[91.25, 440.9]], atol=MAX_ERROR)
            else:
                assert result == {"error": "INVALID_INPUT"}, case
