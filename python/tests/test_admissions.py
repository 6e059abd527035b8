"""Concurrent, repeated and abandoned submissions, and the quotas that they share."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from faulty_cluster import SETUP_TIMEOUT_S, FaultyCluster, get_metric, poll_condition, wait_for_job
from isolated_cluster import PROGRAM_DIRECTORY, run_command, run_in_namespaces, run_shell
from test_node_faults import set_up_tenant, wait_for_leaders

import keylease

CALLER_COUNT = 4
STORE_NAMES = [f"store-{index}" for index in range(3)]


def update_tenant(cluster: FaultyCluster, *options: object) -> None:
    run_command("tenant", "update", "hospital", "--cluster", cluster.directory, *options)


def measure_batch_bytes(batch: keylease.EncryptedBatch) -> int:
    batch.save("measured.batch")
    return Path("measured.batch").stat().st_size


def limit_stores(byte_count: int, duration_s: float) -> None:
    """Let each store receive `byte_count` bytes in `duration_s`."""
    rate = round(8 * byte_count / duration_s)
    for name in STORE_NAMES:
        run_shell(f"tc qdisc add dev {name} root tbf rate {rate}bit burst 20k latency 2s")


def expect_one_job(submit_job: Callable[[int], str]) -> None:
    """Call `submit_job` with each caller's index, 0.3 s apart."""

    def submit_after_delay(index: int) -> str:
        time.sleep(0.3 * index)
        return submit_job(index)

    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        job_ids = set(pool.map(submit_after_delay, range(CALLER_COUNT)))
    assert len(job_ids) == 1


@run_in_namespaces
def test_concurrent_calls_repeat_one_idempotency_key() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = cluster.create_tenant("hospital")
    # Each input adds a ciphertext.
    records = {f"x{index}": [0.5] for index in range(16)}
    inputs = [keylease.Input(name, length=1, minimum=0, maximum=1) for name in records]
    risk = keylease.sigmoid(sum(x * x for x in inputs) / 16)
    # In a plan that merges jobs by addition, each encryption gets another `record_offset`.
    circuit = keylease.Circuit.from_outputs("risk", risk).override_merging(True)
    client.register_circuit(circuit)
    client.generate_keys()
    client.run("risk", records, idempotency_key="first", timeout=SETUP_TIMEOUT_S)
    byte_count = measure_batch_bytes(client.encrypt("risk", records))
    limit_stores(byte_count, duration_s=2)
    client = keylease.Client(client.home, unavailable_timeout=15)
    expect_one_job(
        lambda _: client.submit("risk", records, idempotency_key="key", timeout=25).job_id
    )


@run_in_namespaces
def test_threads_submit_one_batch_above_half_of_the_input_quota() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = keylease.Client(set_up_tenant(cluster).home, thread_count=2)
    batch = client.encrypt("offset", np.full((6_000_000, 1), 0.5))
    byte_count = measure_batch_bytes(batch)
    update_tenant(cluster, "--input-quota", round(1.4 * byte_count))
    limit_stores(byte_count, duration_s=2.5)
    expect_one_job(lambda _: client.submit_batch(batch, timeout=25).job_id)


@run_in_namespaces
def test_submissions_that_time_out_free_the_job_quota() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    wait_for_job(client)
    update_tenant(cluster, "--quota", CALLER_COUNT)
    batches = [client.encrypt("offset", [[0.5]]) for _ in range(CALLER_COUNT)]

    def submit_batch(batch: keylease.EncryptedBatch) -> None:
        with contextlib.suppress(keylease.DeadlineExceededError):
            client.submit_batch(batch, timeout=0.4)

    leader = cluster.get_process(*wait_for_leaders(cluster, 1))
    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        leader.send_signal(signal.SIGSTOP)
        calls = pool.map(submit_batch, batches)
        time.sleep(1)  # Too short for a takeover.
        leader.send_signal(signal.SIGCONT)
        list(calls)
    for status in client.list_jobs():
        client.get_job(status.job_id).get_result()
    keylease.Client(client.home, overloaded_timeout=8).run("offset", [[0.5]])


@run_in_namespaces
def test_upload_keeps_the_job_quota_while_it_is_slow_but_not_once_it_is_killed() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    wait_for_job(client)
    update_tenant(cluster, "--quota", 1)
    client.encrypt("offset", np.full((6_000_000, 1), 0.5)).save("large.batch")

    def count_bytes_sent_to_gateway() -> int:
        rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()]
        return sum(int(row[9]) for row in rows if row[0] == "gateway-0:")

    # No part arrives within the test.
    run_shell("tc qdisc add dev gateway-0 root tbf rate 1mbit burst 20k latency 100ms")
    initial_bytes = count_bytes_sent_to_gateway()
    command = [PROGRAM_DIRECTORY / "keylease", "submit", "large.batch", "--home", "hospital"]
    process = subprocess.Popen(command)
    assert poll_condition(lambda: count_bytes_sent_to_gateway() > initial_bytes + 600_000, 120)
    with pytest.raises(keylease.OverloadedError):
        keylease.Client(client.home, overloaded_timeout=35).run("offset", [[0.5]])
    process.kill()
    process.wait()
    run_shell("tc qdisc delete dev gateway-0 root")
    keylease.Client(client.home, overloaded_timeout=120).run("offset", [[0.5]])


@run_in_namespaces
def test_repeated_run_has_its_own_job_timeout() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    Path("input.csv").write_text("0.5\n" * 500_000)

    def start_run(job_timeout_s: int) -> subprocess.Popen[bytes]:
        arguments = (
            "run offset --input input.csv --output output.csv --home hospital --json"
            f" --idempotency-key key --job-timeout {job_timeout_s}"
        )
        command = [PROGRAM_DIRECTORY / "keylease", *arguments.split()]
        return subprocess.Popen(command, stdout=subprocess.PIPE)

    def count_bytes_sent_to_stores() -> int:
        rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()]
        return sum(int(row[9]) for row in rows if row[0].startswith("store-"))

    cluster.kill_nodes("worker-0")
    limit_stores(1_000_000, duration_s=4)
    initial_bytes, process = count_bytes_sent_to_stores(), start_run(job_timeout_s=2)
    poll_condition(lambda: count_bytes_sent_to_stores() > initial_bytes + 600_000, 60)
    process.send_signal(signal.SIGINT)
    process.wait()
    for name in STORE_NAMES:
        run_shell(f"tc qdisc delete dev {name} root")
    if client.list_jobs():
        return  # The interrupt followed the acceptance.
    process = start_run(job_timeout_s=3600)
    poll_condition(lambda: process.poll() is not None, 8)
    cluster.restart_node("worker-0")
    error = json.loads(process.communicate()[0]).get("error")
    assert not error, error


@run_in_namespaces
def test_jobs_that_cross_the_result_quota_are_not_computed_and_then_refused() -> None:
    cluster = FaultyCluster()
    # A second worker would repeat the tasks of a slow one.
    cluster.start_on_loopback()
    client = cluster.create_tenant("hospital")
    x = keylease.Input("x", length=64, minimum=-1, maximum=1)
    weights = np.random.default_rng(0).uniform(-1, 1, (64, 64))
    client.register_circuit(keylease.Circuit.from_outputs("matrix", x @ weights, max_error=0.1))
    client.generate_keys("small")
    client = keylease.Client(client.home, merge_jobs=False)
    records = np.zeros((32, 64))
    for _ in range(2):
        client.run("matrix", records)
    options = ("--cluster", cluster.directory)
    [usage] = (
        tenant
        for tenant in run_command("tenant", "usage", *options)["tenants"]
        if tenant["name"] == client.home.name
    )
    quota_bytes = max(2 * usage["stored_result_bytes"], 1)
    run_command("tenant", "update", client.home.name, "--result-quota", quota_bytes, *options)
    nodes = run_command("cluster", "status", cluster.directory, check=False)["nodes"]

    def count_computed_tasks() -> float:
        series = 'worker_task_seconds_count{phase="compute"}'
        return sum(get_metric(node, series) for node in nodes if node["role"] == "worker")

    def run_job(_index: int) -> bool:
        with contextlib.suppress(keylease.LimitExceededError):
            client.run("matrix", records)
            return True
        return False

    initial_count = count_computed_tasks()
    with ThreadPoolExecutor(12) as pool:
        result_count = sum(pool.map(run_job, range(12)))
    assert count_computed_tasks() - initial_count <= result_count
