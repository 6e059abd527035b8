"""Unfinished calls do not keep a program from exiting."""

import os
import signal
import subprocess
import sys

from isolated_cluster import run_command

import keylease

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
print("exiting", flush=True)
"""


def test_a_program_with_an_unfinished_run_many_exits():
    with keylease.LocalCluster(worker_count=1, allow_insecure_parameters=True) as cluster:
        client = cluster.create_tenant("hospital")
        client.register_circuit(
            keylease.Circuit.from_outputs(
                "risk", 2 * keylease.Input("x", length=1, minimum=0, maximum=1)
            )
        )
        client.generate_keys("model-256")
        nodes = run_command("cluster", "status", cluster.directory)["nodes"]
        [pid] = (node["pid"] for node in nodes if node["role"] == "worker")
        arguments = map(str, [UNFINISHED_RUN_MANY_PROGRAM, client.home, pid])
        command = [sys.executable, "-c", *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout.readline() == "exiting\n"
                assert process.wait(60) == 0
            finally:
                process.kill()
                os.kill(pid, signal.SIGCONT)
