"""Expected failures for the known issues of README.md that concern the clients.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import os
import shutil
import signal
import subprocess
import sys

import pandas as pd
from isolated_cluster import run_command
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_seal import SMALL, TensealSecret, start_replaced_run_many

import keylease

X = keylease.Input("x", columns=["x"], minimum=0, maximum=1)
PATIENTS = pd.DataFrame({"x": [0.5]}, pd.Index(["p1"], name="id"))


@mark_known_issue("run-many-stops-after-rotation", strict=True)
def test_run_many_with_the_submit_role_survives_a_rotation(cluster, client, tmp_path):
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": keylease.sigmoid(x)}))
    client.generate_keys()
    second_home = shutil.copytree(client.home, tmp_path / "second")
    if HAS_TRIGGER:
        options = ["--cluster", cluster.directory, "--home", second_home, "--role", "submit"]
        run_command("tenant", "issue-certificate", client.home.name, *options)
    with keylease.Client(second_home) as second_client:
        results = second_client.run_many("risk", [[[0.5]]] * 2, max_in_flight=1)
        next(results)
        # This version lacks a key that the first one needs.
        client.register_circuit(keylease.Circuit.from_outputs("risk", {"y": x + 1}))
        client.generate_keys()
        shutil.copytree(client.home / "secrets", second_home / "secrets", dirs_exist_ok=True)
        with detect_symptom(keylease.MissingKeyError, message="repeat the call"):
            assert [result.generation for result in results] == [2]


@mark_known_issue("run-many-stops-after-rotation", strict=True)
def test_run_many_survives_the_seal_import_of_another_client(client, tmp_path):
    results = start_replaced_run_many(client, tmp_path)
    secret = client.seal_secret = TensealSecret(SMALL, tmp_path)
    with keylease.Client(client.home, seal_secret=secret) as other_client:
        importer = other_client if HAS_TRIGGER else client
        importer.import_seal_keys(SMALL, secret.create_keys(importer.list_seal_steps(SMALL)))
    with detect_symptom(keylease.MissingKeyError, message="repeat the call"):
        assert [result.generation for result in results] == [2]


@mark_known_issue("skipped-first-batch-blocks-resume", strict=True)
def test_run_many_with_a_key_function_and_a_skipped_first_batch_finds_its_jobs(client):
    def list_job_ids():
        batches = [[[9 if HAS_TRIGGER else 1]], [[0.5]]]
        with keylease.Client(client.home) as new_client:
            results = new_client.run_many("risk", batches, on_invalid="skip", idempotency_key=str)
            return [result.job_id for result in results]

    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("risk", 2 * x))
    client.generate_keys()
    job_ids = list_job_ids()
    client.delete_circuit("risk")
    with detect_symptom(keylease.NotFoundError):
        assert list_job_ids() == job_ids


UNFINISHED_RUN_MANY_PROGRAM = """
import keylease, os, signal, sys

client = keylease.Client(sys.argv[1])

def generate_batches():
    yield [[0.5]]
    while [job.state for job in client.list_jobs()] != ["succeeded"]:
        pass
    os.kill(int(sys.argv[2]), signal.SIGSTOP)
    yield from [[[0.5]]] * 8

results = client.run_many("risk", generate_batches())
next(results)
if sys.argv[3] == "False":
    results.close()
print("exiting", flush=True)
"""


@mark_known_issue("unfinished-run-many-blocks-exit", strict=False)
def test_a_program_with_an_unfinished_run_many_exits():
    with keylease.LocalCluster(worker_count=1, allow_insecure_parameters=True) as cluster:
        client = cluster.create_tenant("hospital")
        client.register_circuit(keylease.Circuit.from_outputs("risk", 2 * X))
        client.generate_keys("model-256")
        nodes = run_command("cluster", "status", cluster.directory)["nodes"]
        [pid] = (node["pid"] for node in nodes if node["role"] == "worker")
        arguments = map(str, [UNFINISHED_RUN_MANY_PROGRAM, client.home, pid, HAS_TRIGGER])
        command = [sys.executable, "-c", *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout.readline() == "exiting\n"
                with detect_symptom(subprocess.TimeoutExpired):
                    assert process.wait(15) == 0
            finally:
                process.kill()
                os.kill(pid, signal.SIGCONT)
