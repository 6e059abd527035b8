"""Pauses a third of every role, with both leaders, under load, and prints how the backlog drains.

Each worker gets cores of its own. Options after `--` go to `keylease bench run`.

    python3 bench/measure_recovery.py --programs build/bin -- --scenario secure --rate 30000
"""

import argparse
import json
import math
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

ROLES = ("worker", "gateway", "store", "metadata", "coordinator")
# From the warm-up's end.
PAUSE_START_S = 5

Node = dict[str, Any]


def run_keylease(arguments: argparse.Namespace, *words: object) -> str:
    command = [str(word) for word in (arguments.programs / "keylease", *words)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def list_nodes(arguments: argparse.Namespace, directory: Path) -> list[Node]:
    status = json.loads(run_keylease(arguments, "cluster", "status", directory, "--json"))
    return list(status["nodes"])


def pin_nodes(nodes: list[Node], worker_core_count: int) -> None:
    """Confines the other roles and this process to the cores that the workers leave."""
    cpus = sorted(os.sched_getaffinity(0))
    for node in sorted(nodes, key=lambda node: node["role"] != "worker"):
        is_worker = node["role"] == "worker"
        node_cpus = [cpus.pop() for _ in range(worker_core_count)] if is_worker else cpus
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            os.sched_setaffinity(int(thread.name), node_cpus)
    os.sched_setaffinity(0, cpus)


def choose_third(nodes: list[Node]) -> list[Node]:
    chosen = []
    for role in ROLES:
        members = [node for node in nodes if node["role"] == role]
        if role == "store":
            chosen += members[::3]
        else:
            members.sort(key=lambda node: not node.get("leader"))
            chosen += members[: math.ceil(len(members) / 3)]
    return chosen


def measure_recovery(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    pin_nodes(list_nodes(arguments, directory), arguments.worker_cores)
    command = ["bench", "run", "--cluster", directory, *arguments.bench_options]
    if not (directory / "bench").exists():
        run_keylease(arguments, *command, "--warmup", 0, "--duration", 0.1)  # Uploads the keys.
    start_unix_s = time.time() + arguments.setup_timeout
    pause_start_s = arguments.warmup + PAUSE_START_S
    record = arguments.record or directory / "run.cbor"
    command += ["--warmup", arguments.warmup, "--duration", arguments.duration]
    command += ["--start-at", start_unix_s, "--record", record]
    driver_command = [str(word) for word in (arguments.programs / "keylease", *command)]
    with subprocess.Popen(driver_command, stdout=subprocess.DEVNULL):
        time.sleep(max(0, start_unix_s + pause_start_s - 1 - time.time()))
        paused_nodes = choose_third(list_nodes(arguments, directory))
        time.sleep(max(0, start_unix_s + pause_start_s - time.time()))
        try:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(arguments.pause)
        finally:
            for node in paused_nodes:
                os.kill(node["pid"], signal.SIGCONT)
    merge = ("bench", "merge", record, "--event-at", pause_start_s, "--json")
    return dict(json.loads(run_keylease(arguments, *merge)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--programs", type=Path, required=True, help="the build's bin directory")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--worker-cores", type=int, default=1)
    parser.add_argument("--store-groups", type=int, default=1)
    parser.add_argument("--key-budget", default="1GB")
    parser.add_argument("--warmup", type=float, default=15, help="in seconds")
    parser.add_argument("--pause", type=float, default=20, help="in seconds")
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument("--setup-timeout", type=float, default=15, help="in seconds")
    parser.add_argument("--record", type=Path, help="keeps every job's times in this file")
    parser.add_argument("--directory", type=Path, help="keeps the cluster here, for later runs")
    parser.add_argument("bench_options", nargs="*")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="keylease-") as root:
        directory = arguments.directory or Path(root) / "cluster"
        run_keylease(
            arguments,
            *("cluster", "up", directory, "--allow-insecure-parameters", "--gateways", 3),
            *("--workers", arguments.workers, "--worker-threads", arguments.worker_cores),
            *("--store-groups", arguments.store_groups, "--key-budget", arguments.key_budget),
        )
        try:
            print(json.dumps(measure_recovery(arguments, directory), indent=2))
        finally:
            run_keylease(arguments, "cluster", "down", directory)


if __name__ == "__main__":
    main()
