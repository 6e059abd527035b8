"""Starts this build on the data that each released version wrote."""

import csv
import fcntl
import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from fixture import CIRCUITS, IDENTIFIERS, TENANTS, Commands, list_input_options

ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))


class ReleasedDataTest(unittest.TestCase):
    def check_result(self, commands, tenant, circuit, *arguments):
        report = commands.run(*arguments, "--output=result.csv", "--home", tenant)
        assert report["error_bound"] <= 0.01
        with (commands.directory / "result.csv").open() as file:
            rows = list(csv.reader(file))[1:]
        if circuit != "total":
            identifiers = [row.pop(0) for row in rows]
            assert identifiers == IDENTIFIERS, (circuit, identifiers)
        for row, expected_row in zip(rows, CIRCUITS[circuit][1], strict=True):
            for value, expected in zip(row, expected_row, strict=True):
                assert abs(float(value) - expected) <= report["error_bound"], (circuit, row)

    def check_tenant(self, commands, tenant, jobs):
        parameters, circuits = TENANTS[tenant]
        home = ["--home", tenant]
        listed_ids = [job["job_id"] for job in commands.run("job", "list", *home)["jobs"]]
        assert listed_ids == sorted(job_id for ids in jobs["finished"].values() for job_id in ids)
        refusal = commands.run("submit", f"{tenant}-deleted.batch", *home, expect_success=False)
        assert refusal["error"]["code"] == "DELETED", refusal
        for circuit in circuits:
            job_id = commands.run("submit", f"{circuit}.batch", *home)["job_id"]
            self.check_result(commands, tenant, circuit, "job", "result", job_id)
        # The stored keys serve new plans, and the stored results outlive their generation.
        for key_command in [["status"], ["extend"], ["generate", "--parameters", parameters]]:
            commands.run("keys", *key_command, *home)
            for circuit in circuits:
                options = list_input_options(circuit)
                self.check_result(commands, tenant, circuit, "run", circuit, *options)
                for job_id in jobs["finished"][circuit]:
                    self.check_result(commands, tenant, circuit, "job", "result", job_id)

    def check_archive(self, archive_path, directory):
        subprocess.run(["tar", "--extract", "--file", archive_path], cwd=directory, check=True)
        commands = Commands(os.environ["KEYLEASE_PROGRAM_DIRECTORY"], directory)
        try:
            commands.run("cluster", "up", "cluster")
            for tenant, jobs in json.loads((directory / "jobs.json").read_text()).items():
                self.check_tenant(commands, tenant, jobs)
        finally:
            commands.run("cluster", "down", "cluster")

    def test_results_batches_and_keys_of_every_release_work(self):
        assert ARCHIVES
        # An archive's addresses are fixed, so one run at a time may use them.
        with Path(tempfile.gettempdir(), "keylease-compatibility.lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            for path in ARCHIVES:
                with self.subTest(path.name), tempfile.TemporaryDirectory() as directory:
                    self.check_archive(path, Path(directory))
