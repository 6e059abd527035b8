"""Opens a copy of an archive with this build's programs, and checks its results."""

import contextlib
import csv
import fcntl
import json
import os
import subprocess
import tempfile
from pathlib import Path

from commands import CIRCUITS, IDENTIFIERS, Commands

ARCHIVE_DIRECTORY = Path(__file__).parent


def get_selected_archive():
    """CTest runs the tests once for each archive."""
    return ARCHIVE_DIRECTORY / f"{os.environ['KEYLEASE_ARCHIVE']}.tar.xz"


@contextlib.contextmanager
def extract_archive(archive_path):
    """Yields the commands for a copy of the archive, and stops its cluster afterwards."""
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["tar", "--extract", "--file", archive_path], cwd=directory, check=True)
        commands = Commands(os.environ["KEYLEASE_PROGRAM_DIRECTORY"], Path(directory))
        # An archive's addresses are fixed, so one run at a time may use them.
        host = read_json(commands, "cluster/topology.json")["nodes"][0]["host"]
        with Path(tempfile.gettempdir(), f"keylease-compatibility-{host}.lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                yield commands
            finally:
                commands.run("cluster", "down", "cluster")


def read_json(commands, name):
    return json.loads((commands.directory / name).read_text())


def read_jobs_by_tenant(commands):
    return read_json(commands, "jobs.json")


def check_result(commands, tenant, circuit, *arguments):
    """Runs a command that writes a result, and returns its report."""
    name = f"{tenant}-result.csv"
    report = commands.run(*arguments, "--output", name, "--home", tenant)
    assert report["error_bound"] <= 0.01
    with (commands.directory / name).open() as file:
        rows = list(csv.reader(file))[1:]
    if circuit != "total":
        identifiers = [row.pop(0) for row in rows]
        assert identifiers == IDENTIFIERS, (circuit, identifiers)
    for row, expected_row in zip(rows, CIRCUITS[circuit][1], strict=True):
        for value, expected in zip(row, expected_row, strict=True):
            assert abs(float(value) - expected) <= report["error_bound"], (circuit, row)
    return report


def check_stored_results(commands):
    for tenant, jobs in read_jobs_by_tenant(commands).items():
        listed_jobs = commands.run("job", "list", "--home", tenant)["jobs"]
        assert [job["job_id"] for job in listed_jobs] == sorted(
            job_id for job_ids in jobs["finished"].values() for job_id in job_ids
        )
        for circuit, job_ids in jobs["finished"].items():
            for job_id in job_ids:
                check_result(commands, tenant, circuit, "job", "result", job_id)
