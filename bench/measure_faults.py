"""Runs a scenario while nodes are slow or cut off, and prints the report of `keylease bench`.

Each node gets a network namespace of its own, so the faults affect nothing else on the machine.
Needs iproute2, nftables and strace. Options after `--` go to `keylease bench run`.

    PYTHONPATH=tests/faults python3 bench/measure_faults.py --programs build/bin -- --rate 10000
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from fault_check.network import ISOLATION_COMMAND, Network, run_command

NODE_COUNTS = {"metadata": 3, "store": 3, "coordinator": 2, "gateway": 2, "worker": 4}
FAULT_NAMES = [
    *(f"slow_link_{role}" for role in NODE_COUNTS),
    *(f"slow_disk_{role}" for role in ("store", "metadata")),
    *(f"cut_leader_from_{role}" for role in NODE_COUNTS if role != "coordinator"),
]
WARMUP_S = 10
FAULT_DURATION_S = 10
# The first interval has no fault, and gives the usual latency.
FAULT_INTERVAL_S = 20
SLOW_LINK_MEGABITS_PER_SECOND = 2
SLOW_SYNC_MICROSECONDS = 400_000


def list_nodes(*roles: str) -> list[str]:
    return [f"{role}-{index}" for role in roles for index in range(NODE_COUNTS[role])]


class Cluster:
    """Its processes end with the PID namespace."""

    def __init__(self, programs: Path, root: Path, key_budget: str) -> None:
        self.program = programs / "keylease"
        self.directory = root / "cluster"
        names = list_nodes(*NODE_COUNTS)
        self.network = Network(names)
        topology = {
            "format_version": 1,
            "data_root": str(root / "data"),
            "settings": {"allow_insecure_parameters": True},
            "worker_defaults": {"key_budget": key_budget, "thread_count": 1},
            "nodes": [
                {"name": name, "role": name.partition("-")[0], "host": self.network.addresses[name]}
                for name in names
            ],
        }
        (root / "topology.json").write_text(json.dumps(topology))
        self.run_cluster_command("configure", "--topology", root / "topology.json")
        for name in names:
            command = [
                *self.network.get_command_prefix(name),
                *(str(programs / "keyleased"), name.partition("-")[0]),
                *("--config", str(self.directory / "nodes" / name / "config.json")),
            ]
            with (root / f"{name}.log").open("wb") as log_file:
                subprocess.Popen(command, stdout=log_file, stderr=log_file)
        self.run_cluster_command("init")

    def run_cluster_command(self, command: str, *arguments: object) -> str:
        return run_command(self.program, "cluster", command, self.directory, *arguments)

    def choose_node(self, role: str) -> str:
        """Returns the leader of `role`, or else its first node."""
        reports = json.loads(self.run_cluster_command("status", "--json"))["nodes"]
        leaders = [node["name"] for node in reports if node["role"] == role and node.get("leader")]
        return str(leaders[0]) if leaders else f"{role}-0"

    @contextlib.contextmanager
    def delay_synchronization(self, name: str) -> Iterator[None]:
        """Delays each fsync and fdatasync of the node's processes."""
        calls = "fsync,fdatasync"
        command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", f"trace={calls}"]
        command += ["-e", f"inject={calls}:delay_exit={SLOW_SYNC_MICROSECONDS}"]
        command += [f"--attach={pid}" for pid in self.network.list_process_ids(name)]
        with subprocess.Popen(command) as tracer:
            yield
            if tracer.poll() is not None:
                raise RuntimeError(f"strace could not attach to {name}")
            tracer.terminate()

    def prepare_fault(self, fault_name: str) -> contextlib.AbstractContextManager[None]:
        kind, _, role = fault_name.rpartition("_")
        if kind == "slow_link":
            node = self.choose_node(role)
            return self.network.limit_bandwidth(node, SLOW_LINK_MEGABITS_PER_SECOND)
        if kind == "slow_disk":
            return self.delay_synchronization(self.choose_node(role))
        return self.network.partition_nodes([self.choose_node("coordinator")], list_nodes(role))


def measure_faults(arguments: argparse.Namespace, root: Path) -> str:
    """Returns the report as JSON. Its events have the names of the faults."""
    cluster = Cluster(arguments.programs.resolve(), root, arguments.key_budget)
    command = [str(cluster.program), "bench", "run", "--cluster", str(cluster.directory)]
    command += arguments.bench_options
    run_command(*command, "--warmup", 0, "--duration", 1)  # Uploads the keys.
    event_names = ["none", *arguments.faults]
    event_times_s = [WARMUP_S + index * FAULT_INTERVAL_S for index in range(len(event_names))]
    start_unix_s = time.time() + arguments.setup_timeout
    command += ["--warmup", str(WARMUP_S), "--duration", str(len(event_names) * FAULT_INTERVAL_S)]
    command += ["--start-at", str(start_unix_s), "--record", str(root / "run.cbor")]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        for fault_name, time_s in zip(arguments.faults, event_times_s[1:], strict=True):
            time.sleep(max(0, start_unix_s + time_s - 1 - time.time()))
            fault = cluster.prepare_fault(fault_name)
            time.sleep(max(0, start_unix_s + time_s - time.time()))
            with fault:
                time.sleep(FAULT_DURATION_S)
    merge = ("bench", "merge", root / "run.cbor", "--event-at", ",".join(map(str, event_times_s)))
    report = json.loads(run_command(cluster.program, *merge, "--json"))
    for event, name in zip(report["events"], event_names, strict=True):
        event["event"] = name
    return json.dumps(report, indent=2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--programs", type=Path, required=True, help="the build's bin directory")
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, default=FAULT_NAMES)
    parser.add_argument("--key-budget", default="1GB")
    parser.add_argument("--setup-timeout", type=float, default=30, help="in seconds")
    parser.add_argument("bench_options", nargs="*")
    arguments = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(ISOLATION_COMMAND[0], [*ISOLATION_COMMAND, sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory(prefix="keylease-", ignore_cleanup_errors=True) as root:
        print(measure_faults(arguments, Path(root)))


if __name__ == "__main__":
    main()
