"""No timeout multiplies work: faults under load, with hundreds of worker processes.

KEYLEASE_WORKER_COUNT (200) sets their number. Every bound is a count. Each `check_` function
asserts the bound that holds on a slow machine too, and returns whether the tighter bound of a
machine without stalls holds. It is repeated until that one does.
"""

import math
import os
import signal
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from isolated_cluster import Cluster, run_command, run_in_namespaces

import keylease

WORKER_COUNT = int(os.environ.get("KEYLEASE_WORKER_COUNT", "200"))
JOB_INTERVAL_S = 0.2
# Longer than two timeouts of a call, and than that of a stream.
PAUSE_S = 12
CALL_TIMEOUT_S = 5
WAIT_TIMEOUT_S = 180
TCP_ESTABLISHED = "01"


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {WAIT_TIMEOUT_S} s"
        time.sleep(0.2)


class Nodes:
    """The processes of a running cluster, which is alone in its network namespace."""

    def __init__(self) -> None:
        status = run_command("cluster", "status", Cluster.directory, check=False)
        self.by_name = {node["name"]: node for node in status["nodes"]}

    def list_names(self, role: str) -> list[str]:
        return [name for name, node in self.by_name.items() if node["role"] == role]

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        for name in names:
            pid = (Cluster.directory / "run" / f"{name}.pid").read_text().split()[0]
            os.kill(int(pid), signal_number)

    def sum_metric(self, names: Iterable[str], prefix: str) -> float:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        total = 0.0
        for name in names:
            url = f"http://{self.by_name[name]['metrics_address']}/metrics"
            with opener.open(url, timeout=WAIT_TIMEOUT_S) as response:
                lines = response.read().decode().splitlines()
            total += sum(
                float(line.split()[-1]) for line in lines if line.startswith(f"keylease_{prefix}")
            )
        return total

    def list_connections(self, name: str, *, is_open_only: bool = False) -> set[str]:
        """Return the clients' addresses. The kernel lists a closed connection for a minute."""
        port = int(self.by_name[name]["address"].rsplit(":", 1)[1])
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
        return {
            row[1]
            for row in rows
            if row[2].endswith(f":{port:04X}") and (row[3] == TCP_ESTABLISHED or not is_open_only)
        }

    def wait_for_leader(self, candidates: list[str]) -> str:
        """Return the one of `candidates` to which every worker is attached."""
        leaders: list[str] = []

        def find_leaders() -> bool:
            leaders[:] = (
                name
                for name in candidates
                if self.sum_metric([name], "coordinator_leader")
                and self.sum_metric([name], "attached_workers") == WORKER_COUNT
            )
            return len(leaders) == 1

        wait_until(find_leaders)
        return leaders[0]


class Load:
    """Starts jobs at a fixed rate, whether or not the earlier ones have ended."""

    def __init__(self, client: keylease.Client) -> None:
        self.client = client
        self.jobs: list[Future[None]] = []
        self.is_stopped = threading.Event()
        self.executor = ThreadPoolExecutor(1000)
        self.thread = threading.Thread(target=self.start_jobs, daemon=True)
        self.thread.start()

    def start_jobs(self) -> None:
        while not self.is_stopped.wait(JOB_INTERVAL_S):
            self.jobs.append(self.executor.submit(self.run_job, len(self.jobs) % 100 / 100))

    def run_job(self, value: float) -> None:
        result = self.client.run("offset", [[value]])
        assert np.abs(result["y"] - (value + 1)).max() <= result.error_bound

    def wait_for_backlog_to_end(self) -> None:
        """Return once later jobs have ended too, and few are open although more keep arriving."""
        min_job_count = len(self.jobs) + 10
        wait_until(
            lambda: (
                len(jobs := list(self.jobs)) >= min_job_count
                and all(job.done() for job in jobs[:-5])
            )
        )

    def stop_and_verify(self) -> None:
        self.is_stopped.set()
        self.thread.join()
        for job in self.jobs:
            job.result(WAIT_TIMEOUT_S)


def check_idle_store_load(nodes: Nodes) -> bool:
    stores = nodes.list_names("store")
    start_time = time.monotonic()
    start_count = nodes.sum_metric(stores, "store_requests_total")
    time.sleep(6)
    request_count = nodes.sum_metric(stores, "store_requests_total") - start_count
    elapsed_s = time.monotonic() - start_time
    print(f"the idle stores had {request_count / elapsed_s:.0f} requests a second")
    # A read by each worker in each second would be at least two requests.
    assert request_count <= 1.4 * WORKER_COUNT * elapsed_s
    return request_count <= 0.9 * WORKER_COUNT * elapsed_s


def check_takeover(nodes: Nodes, load: Load) -> bool:
    coordinators = nodes.list_names("coordinator")
    leader = nodes.wait_for_leader(coordinators)
    [standby] = set(coordinators) - {leader}
    wait_until(lambda: len(nodes.list_connections(standby, is_open_only=True)) >= WORKER_COUNT)
    earlier_connections = nodes.list_connections(standby)
    start_time = time.monotonic()
    nodes.send_signal([leader], signal.SIGSTOP)
    nodes.wait_for_leader([standby])
    connection_count = len(nodes.list_connections(standby) - earlier_connections)
    elapsed_s = time.monotonic() - start_time
    print(f"the takeover took {elapsed_s:.1f} s and {connection_count} connections")
    # None is needed, or one per worker if the machine delays the standby's responses for seconds.
    assert connection_count <= 1.5 * WORKER_COUNT
    load.wait_for_backlog_to_end()
    nodes.send_signal([leader], signal.SIGCONT)
    return connection_count <= 0.5 * WORKER_COUNT


def check_pause(nodes: Nodes, load: Load, paused_names: list[str]) -> bool:
    servers = [*nodes.list_names("store"), *nodes.list_names("coordinator")]
    metric = 'handshakes_total{side="server"}'
    start_counts = [nodes.sum_metric([name], metric) for name in servers]
    nodes.send_signal(paused_names, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    nodes.send_signal(paused_names, signal.SIGCONT)
    resume_time = time.monotonic()
    load.wait_for_backlog_to_end()
    nodes.wait_for_leader(nodes.list_names("coordinator"))
    counts = [
        nodes.sum_metric([name], metric) - start_count
        for name, start_count in zip(servers, start_counts, strict=True)
    ]
    elapsed_s = time.monotonic() - resume_time
    print(f"the recovery took {elapsed_s:.1f} s and these handshakes: {counts}")
    assert any(counts)
    # The attempts that ended during the pause cost nothing. A node has one connection to a store
    # and two to a coordinator, and a slow machine may make it open each twice.
    period_count = math.ceil(elapsed_s / CALL_TIMEOUT_S)
    for name, count in zip(servers, counts, strict=True):
        connection_count = len(nodes.by_name) * (1 if name.startswith("store") else 2)
        assert count <= 2 * connection_count * period_count, name
    return max(counts) <= 2 * WORKER_COUNT * period_count


@run_in_namespaces
def test_connections_and_tasks_stay_bounded_and_the_rate_returns() -> None:
    run_command(
        *("cluster", "up", Cluster.directory, "--workers", WORKER_COUNT, "--worker-threads", 1),
        *("--key-budget", "64MB", "--allow-insecure-parameters"),
    )
    nodes = Nodes()
    Cluster().create_tenant("hospital").close()
    client = keylease.Client("hospital", thread_count=1, unavailable_timeout=WAIT_TIMEOUT_S)
    x = keylease.Input("x", length=1, minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("offset", {"y": x + 1}))
    client.generate_keys("model-512")
    wait_until(lambda: check_idle_store_load(nodes))

    load = Load(client)
    load.wait_for_backlog_to_end()
    wait_until(lambda: check_takeover(nodes, load))
    workers = nodes.list_names("worker")
    wait_until(lambda: check_pause(nodes, load, nodes.list_names("store")[1:]))
    wait_until(lambda: check_pause(nodes, load, workers[: WORKER_COUNT // 3]))
    load.stop_and_verify()
    task_count = nodes.sum_metric(workers, "worker_tasks_total")
    print(f"{len(load.jobs)} jobs took {task_count:.0f} tasks")
    assert task_count <= 3 * len(load.jobs)
