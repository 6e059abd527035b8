"""Forked children, spawned children, and exit while a daemon thread is in a call."""

import subprocess
import sys

import pytest

import keylease

PROLOGUE = """
import logging, multiprocessing, os, sys, threading
import numpy as np
import keylease
home = sys.argv[1]
logging.getLogger("keylease").disabled = True
"""


@pytest.fixture
def run_script(client, tmp_path):
    x = keylease.Input("x", 1, minimum=0, maximum=9)
    client.register_circuit(keylease.Circuit.from_outputs("twice", 2 * x))
    client.generate_keys("model-512")

    def run(script):
        path = tmp_path / "script.py"
        path.write_text(PROLOGUE + script)
        command = [sys.executable, "-W", "ignore", path, client.home]
        process = subprocess.run(command, capture_output=True, text=True, timeout=120)
        return process.returncode, process.stdout + process.stderr

    return run


def test_forked_child_is_refused_and_exits_without_harming_its_parent(run_script):
    script = """
with keylease.Client(home) as client:
    circuit = client.get_circuit("twice")
    if os.fork() == 0:
        for call in (client.list_jobs, lambda: keylease.Client(home), keylease.LocalCluster):
            try:
                call()
            except keylease.KeyleaseError as error:
                print("spawn" in str(error))
        print(circuit.evaluate([2])["output"])
        sys.exit(0)
    print(os.wait()[1], client.run(circuit, [3]).values.round())
"""
    assert run_script(script) == (0, "True\nTrue\nTrue\n[[4.]]\n0 [[6.]]\n")


def test_forked_child_is_refused_by_inherited_thread_pools(run_script):
    script = """
import asyncio
client = keylease.AsyncClient(home)
asyncio.run(client.run("twice", [3]))
results = keylease.Client(home).run_many("twice", [[3]] * 200)
next(results)
if os.fork() == 0:
    for call in (lambda: asyncio.run(client.run("twice", [3])), lambda: next(results)):
        try:
            call()
        except keylease.KeyleaseError as error:
            print("spawn" in str(error), flush=True)
    os._exit(0)
os.wait()
"""
    assert run_script(script) == (0, "True\nTrue\n")


@pytest.mark.parametrize("action", ["import polars", "list(client.run_many('twice', [[3]]))"])
def test_interrupt_works_after_a_callback_has_installed_a_handler(run_script, action):
    script = f"""
import signal
def run_action(*progress):
    client.progress = None
    {action}
client = keylease.Client(home, progress=run_action)
client.run("twice", [3])
client.progress = lambda *progress: signal.raise_signal(signal.SIGINT)
try:
    client.run("twice", [3])
except KeyboardInterrupt:
    print("interrupted")
"""
    assert run_script(script) == (0, "interrupted\n")


def test_run_many_can_be_collected_on_one_of_its_own_threads(run_script):
    script = """
import gc
gc.disable()
is_abandoned, is_collected = threading.Event(), threading.Event()
def collect_garbage(phase, completed_count, total_count):
    if phase == "encrypting" and total_count == 2:
        is_abandoned.wait()
        gc.collect()
        is_collected.set()
def generate_batches():
    yield [[3]]
    yield [[3], [4]]
client = keylease.Client(home, progress=collect_garbage, thread_count=2)
cycle = [client.run_many("twice", generate_batches(), max_in_flight=2)]
cycle.append(cycle)
next(cycle[0])
del cycle
is_abandoned.set()
print(is_collected.wait(60), flush=True)
os._exit(0)
"""
    assert run_script(script) == (0, "True\n")


def test_child_that_is_forked_before_any_client_works(run_script):
    script = """
if os.fork() == 0:
    print(keylease.Client(home).run("twice", [3]).values.round())
else:
    os.wait()
"""
    assert run_script(script) == (0, "[[6.]]\n")


def test_spawned_child_exchanges_circuits_batches_and_results(run_script):
    script = """
def work(circuit, batch):
    client = keylease.Client(home)
    return client.submit_batch(batch).get_result(), client.encrypt(circuit, [4])

if __name__ == "__main__":
    client = keylease.Client(home)
    circuit = client.get_circuit("twice")
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        result, batch = pool.apply(work, (circuit, client.encrypt(circuit, [3])))
    print(result["output"].round(), client.submit_batch(batch).get_result().values.round())
"""
    assert run_script(script) == (0, "[[6.]] [[8.]]\n")


@pytest.mark.parametrize(
    "call",
    [
        "client.list_jobs()",
        "client.run('twice', np.ones(20_000))",
        "client.generate_keys('model-512', steps=range(1, 30))",
    ],
)
def test_exit_while_daemon_threads_are_in_calls(run_script, call):
    script = f"""
client = keylease.Client(home, progress=lambda *_: sum(range(1000)))
has_returned = threading.Event()

def repeat_call():
    while True:
        try:
            {call}
        except keylease.GenerationConflictError:
            pass
        has_returned.set()

for _ in range(3):
    threading.Thread(target=repeat_call, daemon=True).start()
has_returned.wait()
sys.exit(7)
"""
    for _ in range(3):
        assert run_script(script) == (7, "")
