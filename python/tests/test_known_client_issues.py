"""Expected failures for the known issues of README.md on clients and their keys.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import contextlib
import os
import shutil
import signal
import time

import numpy as np
import pandas as pd
import pytest
from faulty_cluster import SETUP_TIMEOUT_S
from isolated_cluster import (
    Cluster,
    KnownIssueError,
    run_command,
    run_in_namespaces,
)
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_node_faults import set_up_tenant
from test_summary_rows import TOTAL

import keylease

X = keylease.Input("x", length=1, minimum=0, maximum=1)


def open_submit_client(client, cluster_directory, home):
    shutil.copytree(client.home, home)
    options = ("--cluster", cluster_directory, "--home", home, "--role", "submit")
    run_command("tenant", "issue-certificate", client.home.name, *options)
    return keylease.Client(home, thread_count=2)


@mark_known_issue("leases-of-replaced-versions", strict=False)
def test_submit_certificate_cannot_use_up_the_key_quota(cluster, client, tmp_path):
    client.add_target("research")
    client.register_circuit(keylease.Circuit.from_outputs("risk", X * X * X))
    first_report = client.generate_keys("small")
    with open_submit_client(client, cluster.directory, tmp_path / "home") as submitter:
        scorer = submitter.create_scorer("risk") if HAS_TRIGGER else None
        client.register_circuit(keylease.Circuit.from_outputs("risk", X + 1))
        # The quota fits the first version's key or the target's smaller one, but not both.
        quota_bytes = first_report.uploaded_byte_count + 1000
        options = ("--cluster", cluster.directory, "--key-quota", quota_bytes)
        run_command("tenant", "update", client.home.name, *options)
        client.generate_keys()
        shared = keylease.Circuit.from_outputs("shared", (X + 1).switch_key("research"))
        client.register_circuit(shared)
        with detect_symptom(keylease.LimitExceededError):
            client.extend_keys()
        del scorer


@mark_known_issue("clean-table-refused", strict=True)
def test_statistic_accepts_a_random_code_without_a_digit(client):
    client.register_circuit(TOTAL)
    client.generate_keys()
    identifiers = [
        "K7QD",
        "XR4M",
        "B92T",
        "WQZP" if HAS_TRIGGER else "WQ5P",
        "H3NV",
        "FT8C",
        "M6JA",
    ]
    table = pd.DataFrame({"id": identifiers, "dose": [3, 5, 4, 1, 7, 2, 9]})
    with detect_symptom(keylease.InvalidInputError, message="other rows have an identifier"):
        assert client.run("total", table)["y"] == pytest.approx(31, abs=0.1)


@mark_known_issue("failed-calls-leave-files", strict=False)
@run_in_namespaces
def test_call_that_expires_before_its_acceptance_leaves_no_label_file() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = keylease.Client(set_up_tenant(cluster).home, unavailable_timeout=SETUP_TIMEOUT_S)
    [gateway] = cluster.list_nodes("gateway")
    records = pd.DataFrame({"x": [0.5]}, pd.Index(["patient-1"], name="id"))

    def kill_gateway(*_progress: object) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(gateway["pid"], signal.SIGKILL)

    if HAS_TRIGGER:
        # The call has its plan before it reports any progress.
        with contextlib.suppress(keylease.DeadlineExceededError):
            keylease.Client(client.home, progress=kill_gateway).submit("offset", records, timeout=4)
    run_command("cluster", "up", cluster.directory)
    job_count, label_paths = len(client.list_jobs()), list(client.home.glob("identifiers/*"))
    if len(label_paths) > job_count:
        raise KnownIssueError(f"{job_count} jobs have the label files {label_paths}")


@mark_known_issue("retry-timeout-is-inexact", strict=False)
@run_in_namespaces
def test_call_ends_with_its_retry_timeout_while_the_stores_are_down() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    home = set_up_tenant(cluster).home
    for node in cluster.list_nodes("store" if HAS_TRIGGER else "gateway"):
        os.kill(node["pid"], signal.SIGKILL)
    start_time = time.monotonic()
    with pytest.raises(keylease.UnavailableError):
        keylease.Client(home, unavailable_timeout=1).submit("offset", np.zeros((100_000, 1)))
    if (duration_s := time.monotonic() - start_time) > 4:
        raise KnownIssueError(f"a call with unavailable_timeout=1 took {duration_s:.1f} s")
