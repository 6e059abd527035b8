"""Clusters of the installed programs in private namespaces, for tests that inject faults."""

import functools
import importlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import keylease

PROGRAM_DIRECTORY = Path(sys.executable).parent
UNSHARE_COMMAND = (
    *("unshare", "--map-root-user", "--net", "--mount"),
    *("--pid", "--fork", "--kill-child", "--mount-proc"),
)
KNOWN_ISSUE_EXIT_CODE = 3
TEST_TIMEOUT_S = 900


class KnownIssueError(AssertionError):
    """The symptom of an open bug. Any other exception fails the test."""


def keep_logs(directory: Path) -> None:
    """Copy the logs below `directory`, which is about to be deleted, to a sibling directory."""
    output_directory = directory.with_name(f"{directory.name}-logs")
    output_directory.mkdir(exist_ok=True)
    for path in directory.glob("*.log"):
        shutil.copy(path, output_directory)
    for path in directory.rglob("logs"):
        shutil.copytree(path, output_directory / path.relative_to(directory))
    print(f"The nodes' logs are in {output_directory}")


def run_in_namespaces(test: Callable[[], None]) -> Callable[[], None]:
    """Run `test` in a new process with private network, mount and PID namespaces.

    Its working directory is temporary, and its mounts and child processes end with it.
    """

    @functools.wraps(test)
    def run_test() -> None:
        probe = "ip link add type bridge && ip link add type veth && mount -t tmpfs tmpfs /run"
        if subprocess.run([*UNSHARE_COMMAND, "sh", "-c", probe], check=False).returncode != 0:
            pytest.skip("this machine forbids network or mount namespaces")
        with tempfile.TemporaryDirectory(prefix="keylease-") as directory:
            process = subprocess.run(
                [*UNSHARE_COMMAND, sys.executable, __file__, test.__module__, test.__name__],
                cwd=directory,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=TEST_TIMEOUT_S,
                check=False,
            )
            if process.returncode not in (0, KNOWN_ISSUE_EXIT_CODE):
                keep_logs(Path(directory))
        print(process.stdout)
        if process.returncode == KNOWN_ISSUE_EXIT_CODE:
            raise KnownIssueError(process.stdout.splitlines()[-1])
        process.check_returncode()

    return run_test


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def run_command(*arguments: object, check: bool = True) -> dict[str, Any]:
    """Return the JSON output of `keylease ARGUMENTS`."""
    command = [PROGRAM_DIRECTORY / "keylease", *map(str, arguments), "--json"]
    process = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if check and process.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {process.returncode}: {process.stdout}")
    return json.loads(process.stdout)


class Cluster:
    """The operator's commands for the cluster in `directory`."""

    directory = Path("cluster")

    def start_on_loopback(self, *options: object) -> None:
        run_command(
            *("cluster", "up", self.directory, "--gateways", 1, "--workers", 1),
            *("--worker-threads", 2, "--key-budget", "500MB", *options),
        )

    def start_on_hosts(
        self,
        *,
        metadata_count: int = 3,
        shard_count: int = 1,
        store_group_count: int = 1,
        worker_count: int = 1,
        gateway_count: int = 1,
        has_spare_metadata: bool = False,
        has_spare_store: bool = False,
        mtu: int = 1500,
    ) -> None:
        """Start each node in a network namespace that has the node's name."""
        nodes: list[dict[str, Any]] = [
            *({"role": "metadata"} for _ in range(metadata_count)),
            *({"role": "coordinator", "shard": index // 2} for index in range(2 * shard_count)),
            *(
                {"role": "store", "store_group": index // 3}
                for index in range(3 * store_group_count)
            ),
            *({"role": "gateway"} for _ in range(gateway_count)),
            *({"role": "worker"} for _ in range(worker_count)),
            *([{"role": "metadata", "spare": True}] if has_spare_metadata else []),
            *([{"role": "store", "store_group": 0, "spare": True}] if has_spare_store else []),
        ]
        run_shell(
            "mount -t tmpfs tmpfs /run && ip link add switch type bridge"
            " && ip address add 192.0.2.254/24 dev switch"
            " && ip link set switch address 02:00:00:00:00:fe up"
        )
        self.addresses: dict[str, str] = {}
        for index, node in enumerate(nodes):
            role_index = sum(other["role"] == node["role"] for other in nodes[:index])
            name = node["name"] = f"{node['role']}-{role_index}"
            address = self.addresses[name] = f"192.0.2.{index + 1}"
            node["host"] = self.get_host(name)
            run_shell(
                f"ip netns add {name}"
                f" && ip link add {name} mtu {mtu} type veth peer name eth0 mtu {mtu} netns {name}"
                f" && ip link set {name} master switch up"
                f" && ip -n {name} address add {address}/24 dev eth0"
                f" && ip -n {name} link set eth0 up && ip -n {name} link set lo up"
            )
        topology = {
            "format_version": 1,
            "data_root": str(Path("data").absolute()),
            "worker_defaults": {"key_budget": "500MB", "thread_count": 2},
            "nodes": nodes,
            "settings": {"spare_timeout_s": 5} if has_spare_metadata or has_spare_store else {},
        }
        Path("topology.json").write_text(json.dumps(topology))
        run_command("cluster", "configure", self.directory, "--topology", "topology.json")
        self.processes = [self._start_node(node["name"], node["role"]) for node in nodes]
        run_command("cluster", "init", self.directory)

    def get_host(self, name: str) -> str:
        """Return the topology's `host` for a node of `start_on_hosts`."""
        return self.addresses[name]

    def _start_node(self, name: str, role: str) -> subprocess.Popen[bytes]:
        config_path = next((self.directory / "nodes" / name).glob("*.json")).absolute()
        command = [PROGRAM_DIRECTORY / "keyleased", role, "--config", config_path]
        with Path(f"{name}.log").open("w") as log_file:
            # Linux may divide the CPU time equally among sessions (autogroup), and the caller's
            # has every concurrent test. The process ends with the PID namespace.
            return subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{name}", *command],
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def restart_node(self, name: str) -> None:
        """Kill and start a node of `start_on_hosts`."""
        index = list(self.addresses).index(name)
        self.processes[index].kill()
        self.processes[index].wait()
        self.processes[index] = self._start_node(name, name.rsplit("-", 1)[0])

    def cut_link(self, first_node: str, second_node: str) -> None:
        """Drop all packets between two nodes of `start_on_hosts`."""
        for source, destination in ((first_node, second_node), (second_node, first_node)):
            run_shell(f"ip -n {source} route add blackhole {self.addresses[destination]}/32")

    def limit_bandwidth(self, node: str, megabits_per_second: float) -> None:
        """Limit both directions of the link of a node of `start_on_hosts`."""
        queue = f"root tbf rate {megabits_per_second}mbit burst 16k latency 250ms"
        run_shell(f"tc qdisc add dev {node} {queue} && tc -n {node} qdisc add dev eth0 {queue}")

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        status = run_command("cluster", "status", self.directory, check=False)
        return [node for node in status["nodes"] if node["role"] == role]

    def list_leaders(self) -> list[str]:
        """Return the names of the leading coordinators, in the order of their shards."""
        return sorted(node["name"] for node in self.list_nodes("coordinator") if node.get("leader"))

    def create_tenant(self, name: str, *options: object) -> keylease.Client:
        run_command("tenant", "create", name, "--cluster", self.directory, "--home", name, *options)
        return keylease.Client(name, thread_count=2)

    def move_tenant(self, name: str, shard: int, *, check: bool = True) -> dict[str, Any]:
        return run_command(
            "tenant", "move", name, "--shard", shard, "--cluster", self.directory, check=check
        )


def run_child(module_name: str, test_name: str) -> None:
    module = importlib.import_module(module_name)
    exit_code = 0
    try:
        run_shell("ip link set lo up")
        getattr(module, test_name).__wrapped__()
    except Exception as error:
        traceback.print_exc()
        # `__main__` and `isolated_cluster` each define the class.
        exit_code = KNOWN_ISSUE_EXIT_CODE if type(error).__name__ == "KnownIssueError" else 1
    sys.stdout.flush()
    # Does not join the test's threads. The kernel kills the other processes of the PID namespace.
    os._exit(exit_code)


if __name__ == "__main__":
    run_child(*sys.argv[1:])
