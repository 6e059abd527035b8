"""Live clusters in which a node is cut off, on a slow link or overloaded."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from isolated_cluster import (
    PROGRAM_DIRECTORY,
    Cluster,
    run_command,
    run_in_namespaces,
)

import keylease

SOURCE_DIRECTORY = Path(__file__).parents[2]


def set_up_tenant(cluster: Cluster) -> keylease.Client:
    client = cluster.create_tenant("hospital")
    # Inputs and results of at most 32 KiB pass through the coordinator.
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("offset", {"y": x + 1}))
    client.generate_keys()
    return client


def wait_until(condition: Callable[[], bool], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(0.1)


def wait_for_leaders(cluster: Cluster, shard_count: int) -> list[str]:
    while len(leaders := cluster.list_leaders()) != shard_count:
        time.sleep(0.1)
    return leaders


@run_in_namespaces
def test_tenant_is_served_after_a_move_across_a_cut_link() -> None:
    cluster = Cluster()
    cluster.start_on_hosts(shard_count=3)
    client = set_up_tenant(cluster)
    cluster.move_tenant("hospital", 1)
    job = client.submit("offset", [[0.5]])
    job.get_result()
    leaders = wait_for_leaders(cluster, 3)
    cluster.cut_link(leaders[1], leaders[2])
    cluster.move_tenant("hospital", 2)
    job.get_result(timeout=15)


def kill_node(cluster: Cluster, name: str) -> None:
    dict(zip(cluster.addresses, cluster.processes, strict=True))[name].kill()


@run_in_namespaces
def test_standby_takes_over_while_the_etcd_leader_is_partly_cut_off() -> None:
    cluster = Cluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    [leader] = wait_for_leaders(cluster, 1)
    [standby] = {"coordinator-0", "coordinator-1"} - {leader}
    members = sorted(cluster.list_nodes("metadata"), key=lambda node: bool(node.get("leader")))
    for node in (members[0]["name"], standby):
        cluster.cut_link(members[-1]["name"], node)
    kill_node(cluster, leader)
    wait_until(lambda: cluster.list_leaders() == [standby], timeout_s=60)
    result = client.run("offset", [[0.5]], timeout=60)
    assert abs(result["y"] - 1.5).max() <= result.error_bound
    # The failed attempts are no longer in the status.
    wait_until(
        lambda: any(node["state"] == "serving" for node in cluster.list_nodes("coordinator")),
        timeout_s=20,
    )


@run_in_namespaces
def test_etcd_keeps_its_partly_cut_off_leader_while_the_coordinator_leads() -> None:
    cluster = Cluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    members = sorted(cluster.list_nodes("metadata"), key=lambda node: bool(node.get("leader")))
    follower, third_member, leader = (node["name"] for node in members)
    cluster.cut_link(leader, follower)
    # The third member may have a slow link. It would request the leadership within 12 s.
    end_time = time.monotonic() + 20
    while time.monotonic() < end_time:
        client.run("offset", [[0.5]], timeout=60)
    assert "cut_off_leader_replaced" not in Path(f"{third_member}.log").read_text()


@run_in_namespaces
def test_standby_that_reaches_one_metadata_node_reports_its_failed_takeover() -> None:
    cluster = Cluster()
    cluster.start_on_hosts()
    [leader] = wait_for_leaders(cluster, 1)
    [standby] = {"coordinator-0", "coordinator-1"} - {leader}
    for index in range(2):
        cluster.cut_link(standby, f"metadata-{index}")
    kill_node(cluster, leader)

    def has_reported_failure() -> bool:
        [node] = (node for node in cluster.list_nodes("coordinator") if node["name"] == standby)
        return node["state"] != "serving" and "no two etcd members" in node.get("detail", "")

    wait_until(has_reported_failure, timeout_s=60)


@run_in_namespaces
def test_worker_that_reaches_no_store_says_so() -> None:
    cluster = Cluster()
    cluster.start_on_hosts()
    for index in range(3):
        cluster.cut_link("worker-0", f"store-{index}")

    def has_reported_stores() -> bool:
        [worker] = cluster.list_nodes("worker")
        return worker["state"] != "serving" and "any store group" in worker.get("detail", "")

    wait_until(has_reported_stores, timeout_s=20)


@run_in_namespaces
def test_workers_that_reach_no_store_get_no_tasks() -> None:
    cluster = Cluster()
    cluster.start_on_hosts(worker_count=4)
    client = cluster.create_tenant("hospital")
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("cube", {"y": x * x * x}))
    client.generate_keys()

    def run_job() -> set[str]:
        """Return the workers of all the job's tasks, failed ones included."""
        # The input is too large to pass through the coordinator.
        result = client.run("cube", [[0.5]] * 10_000, timeout=60)
        assert abs(result["y"] - 0.125).max() <= result.error_bound
        status = run_command("job", "status", result.job_id, "--home", client.home)
        return {task["worker"] for task in status["tasks"]}

    # The scheduler would prefer a worker that holds the key.
    workers = {node["name"] for node in cluster.list_nodes("worker")}
    healthy_worker = max(workers - {min(run_job())})
    cut_workers = workers - {healthy_worker}
    for worker in cut_workers:
        for node in ["store-0", "store-1", "store-2", healthy_worker]:
            cluster.cut_link(worker, node)

    def has_only_healthy_worker() -> bool:
        nodes = cluster.list_nodes("worker")
        return [node["name"] for node in nodes if node["state"] == "serving"] == [healthy_worker]

    wait_until(has_only_healthy_worker, timeout_s=20)
    for _ in range(10):
        assert run_job() == {healthy_worker}


@run_in_namespaces
def test_standby_replaces_a_leader_on_a_slow_link() -> None:
    cluster = Cluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)

    def measure_jobs() -> float:
        start_time = time.monotonic()
        list(client.run_many("offset", [[[0.5]]] * 128))
        return time.monotonic() - start_time

    normal_duration_s = measure_jobs()
    leaders = wait_for_leaders(cluster, 1)
    cluster.limit_bandwidth(leaders[0], megabits_per_second=2)
    limit_time = time.monotonic()
    while (duration_s := measure_jobs()) > 3 * normal_duration_s + 1:
        current_leaders = cluster.list_leaders()
        timeout_s = 20 if current_leaders == leaders else 180
        assert time.monotonic() <= limit_time + timeout_s, (
            f"{leaders[0]} is slow, {current_leaders} leads, and 128 jobs take {duration_s:.1f} s"
            f" instead of {normal_duration_s:.1f} s"
        )


@run_in_namespaces
def test_leader_on_a_slow_link_runs_jobs_if_the_standby_lacks_workers() -> None:
    cluster = Cluster()
    cluster.start_on_hosts(worker_count=3, gateway_count=2)
    client = set_up_tenant(cluster)

    def run_jobs() -> None:
        for result in client.run_many("offset", [[[0.5]]] * 128, timeout=180):
            assert abs(result["y"] - 1.5).max() <= result.error_bound

    run_jobs()
    [leader] = wait_for_leaders(cluster, 1)
    [standby] = {"coordinator-0", "coordinator-1"} - {leader}
    for index in range(3):
        cluster.cut_link(standby, f"worker-{index}")
    cluster.limit_bandwidth(leader, megabits_per_second=0.5)
    for _ in range(2):
        run_jobs()


@run_in_namespaces
def test_interrupt_ends_a_call_during_an_outage() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = keylease.Client(set_up_tenant(cluster).home, unavailable_timeout=40)
    job = client.submit("offset", [[0.5]])
    scorer = client.create_scorer("offset")
    signal.signal(signal.SIGINT, signal.default_int_handler)
    results = client.run_many("offset", [[[0.5]]] * 10, max_in_flight=1)
    next(results)
    run_command("cluster", "down", cluster.directory, "gateway-0")
    for call in (
        lambda: list(results),
        lambda: client.run("offset", [[0.5]]),
        lambda: scorer.score([0.5]),
        job.get_result,
        client.list_jobs,
        client.generate_keys,
    ):
        start_time = time.monotonic()
        threading.Timer(0.5, signal.pthread_kill, (threading.get_ident(), signal.SIGINT)).start()
        with pytest.raises(KeyboardInterrupt):
            call()
        assert time.monotonic() - start_time < 20
    run_command("cluster", "up", cluster.directory)
    for result in (client.run("offset", [[0.5]]), scorer.score([0.5]), job.get_result()):
        assert abs(result["y"] - 1.5).max() <= result.error_bound


@run_in_namespaces
def test_closing_run_many_ends_its_retries() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    is_downloaded = threading.Event()

    def record_progress(phase, *_counts):
        if phase == "decrypting":
            is_downloaded.set()

    def generate_batches():
        yield [[0.5]] * 3_000_000
        assert is_downloaded.wait(120)
        run_command("cluster", "down", cluster.directory, "gateway-0")
        yield [[0.5]] * 3_000_000

    home = set_up_tenant(cluster).home
    client = keylease.Client(home, unavailable_timeout=10, progress=record_progress)
    results = client.run_many("offset", generate_batches())
    next(results)
    time.sleep(1)  # The body of the caller's loop.
    start_time = time.monotonic()
    results.close()
    assert time.monotonic() - start_time < 4


@run_in_namespaces
def test_only_the_timeout_of_run_many_cancels_its_jobs() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)
    old_job_ids = {job.job_id for job in client.list_jobs()}
    run_command("cluster", "down", cluster.directory, "worker-0")

    def list_new_jobs():
        return [job for job in client.list_jobs() if job.job_id not in old_job_ids]

    def generate_batches():
        yield [[0.5]]
        wait_until(list_new_jobs, 120)
        raise SystemExit

    # Closing the client waits for any cancellation.
    with keylease.Client(client.home) as submitter, pytest.raises(SystemExit):
        list(submitter.run_many("offset", generate_batches(), timeout=180))
    [kept_job] = list_new_jobs()
    with pytest.raises(keylease.DeadlineExceededError):
        list(client.run_many("offset", [[[0.5]]] * 3, timeout=10))
    wait_until(lambda: all(job.state == "cancelled" for job in list_new_jobs()[1:]), 120)
    run_command("cluster", "up", cluster.directory)
    result = client.get_job(kept_job.job_id).get_result()
    assert abs(result["y"] - 1.5).max() <= result.error_bound


def read_cpu_seconds(thread_directory: Path) -> float:
    return int((thread_directory / "schedstat").read_text().split()[0]) / 1e9


def limit_cpu(pid: int, thread_directory: Path, core_fraction: float, duration_s: float) -> None:
    """Pause process `pid` whenever the thread has used more than `core_fraction` of one core."""
    start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(thread_directory)
    while time.monotonic() < start_time + duration_s:
        time.sleep(0.001)
        used_cpu_s = read_cpu_seconds(thread_directory) - start_cpu_s
        pause_s = used_cpu_s / core_fraction - (time.monotonic() - start_time)
        if pause_s > 0:
            os.kill(pid, signal.SIGSTOP)
            # A longer pause could end the coordinator's term.
            time.sleep(min(pause_s, 0.3))
            os.kill(pid, signal.SIGCONT)


def find_loop_directory(pid: int) -> Path:
    [loop_directory] = (
        path.parent
        for path in Path(f"/proc/{pid}/task").glob("*/comm")
        if path.read_text() == "loop\n"
    )
    return loop_directory


@contextlib.contextmanager
def run_benchmark(cluster: Cluster, jobs_per_minute: int) -> Iterator[None]:
    """Offer jobs for 31 s from the start of the block, and check their results at its end."""
    scenario = json.loads((SOURCE_DIRECTORY / "bench/scenarios/scarce.json").read_text())
    scenario.update(parameters="model-512", tenant_count=10, mix={"rolling_sum": 1})
    Path("scenario.json").write_text(json.dumps(scenario))
    options = (
        f"--cluster {cluster.directory} --scenario scenario.json --rate {jobs_per_minute}"
        " --warmup 0 --duration 31 --drain-timeout 1 --json"
    )
    with subprocess.Popen(
        [PROGRAM_DIRECTORY / "keylease", "bench", "run", *options.split()],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as driver:
        # The set-up of the tenants runs at full speed.
        assert any("Running" in line for line in driver.stderr), driver.communicate()
        yield
        report = json.loads(driver.communicate()[0])
    assert report.get("wrong_count") == 0, report


@run_in_namespaces
def test_overloaded_coordinator_keeps_its_throughput() -> None:
    cluster = Cluster()
    cluster.start_on_loopback("--allow-insecure-parameters")
    run_command("cluster", "down", cluster.directory, "coordinator-1")
    pid = cluster.list_nodes("coordinator")[0]["pid"]
    loop_directory = find_loop_directory(pid)
    log_path = cluster.directory / "logs/coordinator-0.log"

    def measure_throughput(jobs_per_minute: int) -> float:
        """Return the finished jobs per CPU second of the coordinator's loop."""
        with run_benchmark(cluster, jobs_per_minute):
            limit_cpu(pid, loop_directory, core_fraction=0.035, duration_s=4)
            start_offset, start_cpu_s = log_path.stat().st_size, read_cpu_seconds(loop_directory)
            limit_cpu(pid, loop_directory, core_fraction=0.035, duration_s=24)
            end_offset, end_cpu_s = log_path.stat().st_size, read_cpu_seconds(loop_directory)
        finished_count = log_path.read_bytes()[start_offset:end_offset].count(b'"job_finished"')
        return finished_count / (end_cpu_s - start_cpu_s)

    # The first rate is near the capacity of the limited coordinator.
    normal_rate = measure_throughput(8_000)
    overloaded_rate = measure_throughput(40_000)
    print(f"{overloaded_rate:.0f} jobs per CPU second under overload, {normal_rate:.0f} without")
    assert overloaded_rate >= 0.6 * normal_rate


@run_in_namespaces
def test_gateway_that_is_saturated_with_refusals_still_accepts_jobs() -> None:
    cluster = Cluster()
    cluster.start_on_loopback("--allow-insecure-parameters")
    run_command("cluster", "down", cluster.directory, "coordinator-1")
    pid = cluster.list_nodes("coordinator")[0]["pid"]
    loop_directory = find_loop_directory(pid)
    gateway_thread_id = int(find_loop_directory(cluster.list_nodes("gateway")[0]["pid"]).name)
    log_path = cluster.directory / "logs/coordinator-0.log"
    shared_cores = {max(os.sched_getaffinity(0))}
    with run_benchmark(cluster, 40_000):
        os.sched_setaffinity(gateway_thread_id, shared_cores)
        for _ in range(5):
            # The kernel may share a core by session. The process ends with the PID namespace.
            busy_loop = subprocess.Popen(
                ["sh", "-c", "while :; do :; done"], start_new_session=True
            )
            os.sched_setaffinity(busy_loop.pid, shared_cores)
        limit_cpu(pid, loop_directory, core_fraction=0.035, duration_s=14)
        start_offset = log_path.stat().st_size
        limit_cpu(pid, loop_directory, core_fraction=0.035, duration_s=16)
        finished_count = log_path.read_bytes()[start_offset:].count(b'"job_finished"')
    print(f"{finished_count} jobs finished")
    assert finished_count >= 100


@run_in_namespaces
def test_standby_needs_no_further_thread_for_its_takeover() -> None:
    """A limit on threads does not apply to root, so this checks that each pool has one."""
    cluster = Cluster()
    cluster.start_on_loopback()
    for node in cluster.list_nodes("coordinator"):
        paths = Path(f"/proc/{node['pid']}/task").glob("*/comm")
        assert {"compute", "hashing", "disk"} <= {path.read_text().strip() for path in paths}
