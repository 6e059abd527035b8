"""Expected failures for the inputs whose bytes have two meanings.

Each test builds the mistaken input and a clean one with the same bytes. A client gives both the
same answer, so no fix is possible: see journal/bugs/records/equal-bytes.md.
"""

import numpy as np
import pandas as pd
import pytest
from isolated_cluster import KnownIssueError, run_command
from sklearn.linear_model import Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from test_known_issues import mark_known_issue

import keylease

DOSE = keylease.Input("dose", 1, minimum=0, maximum=100)
SEXES = pd.DataFrame({"sex": ["F", "M"]})
SEX_MODEL = make_pipeline(OneHotEncoder(handle_unknown="ignore"), Ridge()).fit(SEXES, [1, 2])


def format_column(name, cells):
    return pd.DataFrame({name: cells}).to_csv(index=False)


@pytest.fixture
def run_file(client, tmp_path):
    def run(circuit, text):
        """Return the output's rows, or None if the file is refused."""
        client.register_circuit(circuit)
        client.generate_keys()
        (tmp_path / "in.csv").write_text(text)
        options = ["--input", tmp_path / "in.csv", "--output", tmp_path / "out.csv"]
        report = run_command("run", circuit.name, *options, "--home", client.home, check=False)
        if "error" in report:
            assert report["error"]["code"] == "INVALID_INPUT", report
            return None
        return pd.read_csv(tmp_path / "out.csv").to_numpy()

    return run


@mark_known_issue("equal-bytes", strict=True)
def test_an_unlabelled_subtotal_enters_no_sum(run_file):
    first_ward, second_ward = [3, 5, 4], [7, 2, 9]
    text = format_column("dose", [*first_ward, sum(first_ward), *second_ward])
    assert text == format_column("dose", [3, 5, 4, 12, 7, 2, 9])
    rows = run_file(keylease.Circuit.from_outputs("total", DOSE.sum_records(), max_records=8), text)
    if rows is not None and round(rows.item()) != sum(first_ward + second_ward):
        raise KnownIssueError(rows)


@mark_known_issue("equal-bytes", strict=True)
def test_a_footer_of_one_word_is_not_scored(run_file):
    text = format_column("sex", ["F", "M"]) + "Fertig\n"
    assert text == format_column("sex", ["F", "M", "Fertig"])
    rows = run_file(keylease.convert_sklearn(SEX_MODEL, "model", samples=SEXES), text)
    if rows is not None and len(rows) != 2:
        raise KnownIssueError(rows)


@mark_known_issue("equal-bytes", strict=True)
def test_a_numeric_header_is_not_scored(run_file):
    text = format_column(3, [5, 4])
    assert text == pd.Series([3, 5, 4]).to_csv(index=False, header=False)
    rows = run_file(keylease.Circuit.from_outputs("twice", 2 * DOSE), text)
    if rows is not None and len(rows) != 2:
        raise KnownIssueError(rows)


@mark_known_issue("equal-bytes", strict=True)
def test_swapped_axes_of_equal_length_are_refused():
    x = keylease.Input("x", shape=(2, 2), minimum=0, maximum=9)
    circuit = keylease.Circuit.from_outputs("second", x[1])
    swapped_records = np.array([[[1, 2], [3, 4]]]).transpose(0, 2, 1).copy()
    assert swapped_records.tobytes() == np.array([[[1, 3], [2, 4]]]).tobytes()
    try:
        values = circuit.evaluate(swapped_records)["output"]
    except keylease.InvalidInputError:
        return
    if values.item() != 2:
        raise KnownIssueError(values)
