"""Each output of a stored result, and its row labels, need only that output's secret."""

import json
import subprocess

import numpy as np
import pandas as pd
import pytest
from isolated_cluster import PROGRAM_DIRECTORY

import keylease

X = keylease.Input("x", columns=["x"], minimum=0, maximum=1)
PATIENTS = pd.DataFrame({"x": [0.5, np.nan, 0.25]}, pd.Index(["p1", "p2", "p3"], name="id"))
OUTPUTS = {
    "first": (X + 1).switch_key("first"),
    "second": (2 * X).switch_key("second"),
    "own": 3 * X,
}
SECRET_PATTERNS = {
    "first": "target-first.key",
    "second": "target-second.key",
    "own": "generation-*.key",
}


def run_job(client, output_names, patients):
    """Return a result whose labels are not saved in the home."""
    for name in ("first", "second"):
        client.add_target(name)
    outputs = {name: OUTPUTS[name] for name in output_names}
    client.register_circuit(keylease.Circuit.from_outputs("risk", outputs))
    client.generate_keys("model-256")
    result = client.run("risk", patients, on_invalid="skip")
    for path in client.home.glob("identifiers/*"):
        path.unlink()
    return result


def check_outputs(result, expected, unreadable_names):
    assert set(result.unreadable_outputs) == set(unreadable_names)
    for name in expected.error_bounds:
        expected_values = np.nan if name in unreadable_names else expected[name]
        np.testing.assert_array_equal(result[name], expected_values)


@pytest.mark.parametrize("output_names", [["first", "second"], ["first", "second", "own"]])
def test_each_secret_alone_reads_its_output_and_verifies_the_labels(client, output_names):
    expected = run_job(client, output_names, PATIENTS)
    contents = {path: path.read_bytes() for path in client.home.glob("secrets/*.key")}
    (client.home / "home.seed").unlink(missing_ok=True)
    for kept_name in output_names:
        for is_corrupt in (False, True):
            for path, content in contents.items():
                is_kept = path.match(SECRET_PATTERNS[kept_name])
                path.write_bytes(content if is_kept else b"corrupt")
                if not is_kept and not is_corrupt:
                    path.unlink()
            with keylease.Client(client.home) as reader:
                job = reader.get_job(expected.job_id)
                result = job.get_result(inputs=PATIENTS)
                with pytest.raises(keylease.InvalidInputError, match="differ"):
                    job.get_result(inputs=PATIENTS[::-1])
            check_outputs(result, expected, set(output_names) - {kept_name})
            assert list(result.to_frame().index) == ["p1", "p2", "p3"]


def test_the_operands_of_a_link_are_no_unreadable_outputs(client):
    client.add_target("first")
    outputs = {"first": OUTPUTS["first"], "own": keylease.sigmoid(X) + keylease.sigmoid(2 * X)}
    client.register_circuit(keylease.Circuit.from_outputs("risk", outputs, link="client"))
    client.generate_keys("model-256")
    expected = client.run("risk", PATIENTS.dropna())
    next(client.home.glob("secrets/generation-*.key")).unlink()
    with keylease.Client(client.home) as reader:
        check_outputs(reader.get_job(expected.job_id).get_result(), expected, {"own"})


def test_other_outputs_stay_readable_after_the_deletion_of_a_corrupt_target(client):
    expected = run_job(client, ["first", "own"], PATIENTS.dropna())
    client.delete_circuit("risk")
    (client.home / "secrets/target-first.key").write_bytes(b"corrupt")
    client.delete_target("first")
    check_outputs(client.get_job(expected.job_id).get_result(), expected, ["first"])
    client.add_target("first")
    check_outputs(client.get_job(expected.job_id).get_result(), expected, ["first"])


def test_labels_can_be_supplied_after_the_deletion_of_the_last_target(client, tmp_path):
    patients = PATIENTS.dropna()
    job_id = run_job(client, ["first", "second"], patients).job_id
    client.delete_circuit("risk")
    client.delete_target("second")
    result = client.get_job(job_id).get_result(index=patients.index)
    assert list(result.to_frame().index) == ["p1", "p3"]

    patients.to_csv(tmp_path / "in.csv")
    command = [PROGRAM_DIRECTORY / "keylease", "job", "result", job_id, "--home", client.home]
    command += ["--labels", "in.csv", "--id-column", "id", "--output", "out.csv", "--json"]
    report = json.loads(subprocess.check_output(command, cwd=tmp_path))
    assert list(report["unreadable_outputs"]) == ["second"]
    pd.testing.assert_frame_equal(
        pd.read_csv(tmp_path / "out.csv", index_col="id"), result.to_frame()
    )


def test_a_new_job_is_refused_if_an_output_would_be_unreadable(client):
    run_job(client, ["first", "own"], PATIENTS.dropna())
    (client.home / "secrets/target-first.key").unlink()
    with pytest.raises(keylease.MissingKeyError, match="first"):
        client.run("risk", [0.5])
