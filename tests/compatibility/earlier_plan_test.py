"""Submits the batches and circuits that earlier_plan_fixture.py left."""

import csv
import unittest

from archives import extract_archive, get_selected_archive, read_json
from earlier_plan_fixture import (
    AFFECTED_CIRCUITS,
    CIRCUITS,
    HOME,
    MAX_ERROR,
    UNAFFECTED_CIRCUITS,
    VALUES,
)


def measure_error(commands, name, *arguments):
    """Runs a command that writes a result of the circuit, and returns its largest error."""
    commands.run(*arguments, "--output=result.csv", *HOME)
    with (commands.directory / "result.csv").open() as file:
        rows = list(csv.reader(file))[1:]
    compute_result = CIRCUITS[name][1]
    return max(abs(float(row[0]) - compute_result(x)) for row, x in zip(rows, VALUES, strict=True))


class EarlierPlanTest(unittest.TestCase):
    def test_only_a_correct_plan_runs_a_new_job(self):
        with extract_archive(get_selected_archive()) as commands:
            commands.run("cluster", "up", "cluster")
            for name, job_id in read_json(commands, "jobs.json").items():
                error = measure_error(commands, name, "job", "result", job_id)
                assert (error > MAX_ERROR) == (name in AFFECTED_CIRCUITS), (name, error)

            for name in UNAFFECTED_CIRCUITS:
                job_id = commands.run("submit", f"{name}.batch", *HOME)["job_id"]
                assert measure_error(commands, name, "job", "result", job_id) <= MAX_ERROR, name
            for name in 2 * list(AFFECTED_CIRCUITS):
                report = commands.run("submit", f"{name}.batch", *HOME, expect_success=False)
                assert report["error"]["code"] == "PLAN_MISMATCH", report
                assert "encrypt the records again" in report["error"]["message"], report

            commands.run("keys", "extend", *HOME)
            for name in CIRCUITS:
                error = measure_error(commands, name, "run", name, "--input=records.csv")
                assert error <= MAX_ERROR, (name, error)
