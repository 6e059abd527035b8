"""A cluster deployed from a topology file, with a supervisor in the role of systemd."""

import contextlib
import http.client
import json
import os
import re
import resource
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fault_check.disk import Disk
from fault_check.events import SERVICE_TIMEOUT_S, EventLog, wait_until
from fault_check.network import Network, run_command

NODE_COUNTS = {"metadata": 3, "store": 3, "coordinator": 2, "gateway": 2, "worker": 3}
METRICS_PORTS = {
    "gateway": 7401,
    "coordinator": 7411,
    "worker": 7421,
    "store": 7431,
    "metadata": 7441,
}
# These have a host and a disk from the start, but join the topology only with add_spare_node.
SPARE_STORE = "store-3"
SPARE_METADATA = "metadata-3"
SPARE_TIMEOUT_S = 5
# The further nodes of a cluster with three shards, two store groups or five metadata nodes.
SHARD_INDEXES_BY_NODE = {f"coordinator-{index}": index // 2 for index in range(2, 6)}
SECOND_STORE_GROUP = ["store-4", "store-5", "store-6"]
FURTHER_METADATA_NODES = ["metadata-4", "metadata-5"]
KEY_BUDGET_BYTES = 24 << 20
WORKSPACE_BUDGET_BYTES = 64 << 20


def list_nodes(*roles: str) -> list[str]:
    """Returns those nodes of `roles`, or of all roles, that every cluster has."""
    return [f"{role}-{i}" for role in roles or NODE_COUNTS for i in range(NODE_COUNTS[role])]


def get_role(name: str) -> str:
    return name.partition("-")[0]


class Cluster:
    def __init__(
        self, programs: Path, output_directory: Path, log: EventLog, further_nodes: list[str]
    ) -> None:
        self.programs = programs
        self.directory = output_directory / "cluster"
        self.log_directory = output_directory / "logs"
        self.log = log
        self.node_names = list_nodes() + further_nodes
        host_names = [*list_nodes(), SPARE_STORE, SPARE_METADATA, *further_nodes]
        self.network = Network(host_names)
        self.disks = {name: Disk(output_directory / "data" / name) for name in host_names}
        # A node may exit by itself only while its disk is full or damaged.
        self.nodes_with_bad_disks: set[str] = set()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._key_budgets = dict.fromkeys(list_nodes("worker"), KEY_BUDGET_BYTES)
        # By worker and key budget.
        self._peak_resident_bytes: dict[tuple[str, int], int] = {}
        self._output_directory = output_directory
        self._lock = threading.RLock()

        self.log_directory.mkdir()
        self._configure_nodes()
        for name in self.node_names:
            self.start_node(name)
        self.run_operator_command("init")
        idle_bytes = max(self._read_peak_resident_bytes(name) for name in list_nodes("worker"))
        log.append_event(
            "worker_limits", idle_bytes=idle_bytes, workspace_budget_bytes=WORKSPACE_BUDGET_BYTES
        )
        threading.Thread(target=self._supervise_nodes, daemon=True).start()

    def _configure_nodes(self) -> None:
        nodes: dict[str, dict[str, object]] = {
            name: {"name": name, "role": get_role(name), "host": self.network.addresses[name]}
            for name in self.node_names
        }
        for name, node in nodes.items():
            if name in (SPARE_STORE, SPARE_METADATA):
                node["spare"] = True
            if name in SECOND_STORE_GROUP:
                node["store_group"] = 1
            if name in SHARD_INDEXES_BY_NODE:
                node["shard"] = SHARD_INDEXES_BY_NODE[name]
        for name, budget_bytes in self._key_budgets.items():
            nodes[name]["resources"] = {
                "key_budget": str(budget_bytes),
                "workspace_budget": str(WORKSPACE_BUDGET_BYTES),
                "thread_count": 1,
            }
        topology = {
            "format_version": 1,
            "data_root": str(self._output_directory / "data"),
            "settings": {
                "allow_insecure_parameters": True,
                "spare_timeout_s": SPARE_TIMEOUT_S,
            },
            "nodes": list(nodes.values()),
        }
        path = self._output_directory / "topology.json"
        path.write_text(json.dumps(topology))
        self.run_operator_command("configure", "--topology", path)

    def set_key_budget(self, name: str, budget_bytes: int) -> None:
        """Restarts the worker with another key budget."""
        with self.kill_nodes([name]):
            self._key_budgets[name] = budget_bytes
            self._configure_nodes()
        self.wait_until_serving()

    def select_nodes(self, role: str) -> list[str]:
        """Unlike list_nodes, includes further shards and store groups."""
        return [name for name in self.node_names if get_role(name) == role]

    def get_shard_count(self) -> int:
        return 1 + max(SHARD_INDEXES_BY_NODE.get(name, 0) for name in self.node_names)

    def add_spare_node(self, spare_name: str) -> None:
        self.node_names.append(spare_name)
        self._configure_nodes()
        self.start_node(spare_name)
        self.restart_nodes(self.select_nodes("coordinator"))
        for name in list_nodes("metadata") if spare_name == SPARE_METADATA else []:
            self.restart_nodes([name])
            wait_until(lambda: self.list_unready_nodes().keys() <= {spare_name}, f"{name} to serve")
        self.wait_until_serving()

    def add_nodes(self, names: list[str]) -> None:
        self.node_names += names
        self._configure_nodes()
        for name in names:
            self.start_node(name)
        self.run_operator_command("init")

    def remove_nodes(self, names: list[str]) -> None:
        """Kills nodes that the cluster directory no longer has, and empties their disks."""
        for name in names:
            self.kill_node(name)
            self.disks[name].delete_files()
            self.node_names.remove(name)

    def has_spare_taken_over(self, spare_name: str) -> bool:
        report = next(r for r in self.get_node_reports() if r["name"] == spare_name)
        return report["state"] == "serving" and not report.get("spare")

    def run_operator_command(self, command: str, *arguments: object) -> str:
        program = self.programs / "keylease"
        return run_command(program, "cluster", command, self.directory, *arguments)

    def get_retention_s(self, tenant: str) -> int:
        command = ("tenant", "list", "--cluster", self.directory, "--json")
        tenants = json.loads(run_command(self.programs / "keylease", *command))["tenants"]
        return int(next(entry["retention_s"] for entry in tenants if entry["name"] == tenant))

    def start_node(self, name: str, clock_skew_s: int = 0) -> None:
        environment = dict(os.environ)
        if clock_skew_s != 0:
            environment["LD_PRELOAD"] = str(self.programs / "libkeylease_clock_skew.so")
            environment["KEYLEASE_CLOCK_SKEW_S"] = str(clock_skew_s)
        command = [
            *self.network.get_command_prefix(name),
            *(str(self.programs / "keyleased"), get_role(name)),
            *("--config", str(self.directory / "nodes" / name / "config.json")),
        ]
        with self._lock, (self.log_directory / f"{name}.log").open("ab") as log_file:
            # Linux may divide the CPU time equally among sessions (autogroup). In the caller's, the
            # whole cluster would share the time of one daemon with every concurrent test. The
            # process ends with the PID namespace.
            self._processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                start_new_session=True,
            )

    def kill_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Signals only the node's main process, which must take its etcd down too."""
        with self._lock:
            self._record_worker_memory(name)
            process = self._processes.pop(name)
        process.send_signal(signal_number)
        status = process.wait(SERVICE_TIMEOUT_S)
        if signal_number == signal.SIGTERM and status != 0:
            self._record_exit(name, status)
        wait_until(lambda: not self.network.list_process_ids(name), f"the end of {name}")

    @contextlib.contextmanager
    def kill_nodes(self, names: list[str]) -> Iterator[None]:
        """Keeps the nodes down during the block, and then starts them."""
        for name in names:
            self.kill_node(name)
        yield
        for name in names:
            self.start_node(name)

    def restart_nodes(self, names: list[str]) -> None:
        with self.kill_nodes(names):
            pass

    @contextlib.contextmanager
    def pause_nodes(self, names: list[str]) -> Iterator[None]:
        process_ids = [pid for name in names for pid in self.network.list_process_ids(name)]
        self._send_signal(process_ids, signal.SIGSTOP)
        yield
        self._send_signal(process_ids, signal.SIGCONT)

    @contextlib.contextmanager
    def fill_disks(self, names: list[str]) -> Iterator[None]:
        sound_names = set(names) - self.nodes_with_bad_disks
        self.nodes_with_bad_disks |= sound_names
        for name in names:
            self.disks[name].remove_free_space()
        yield
        for name in names:
            self.disks[name].restore_free_space()
        time.sleep(1)  # The supervisor records an exit that the full disk has caused.
        self.nodes_with_bad_disks -= sound_names

    @contextlib.contextmanager
    def exhaust_descriptors(self, name: str) -> Iterator[None]:
        """Makes every call of the node's main process that opens a descriptor fail with EMFILE."""
        process_id = self.get_process_id(name)
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        yield
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)

    def get_process_id(self, name: str) -> int:
        with self._lock:
            return self._processes[name].pid

    @staticmethod
    def _send_signal(process_ids: list[int], signal_number: int) -> None:
        for pid in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def get_node_reports(self) -> list[dict[str, Any]]:
        """Returns `cluster status`, and records the key bytes that the workers report."""
        status = json.loads(self.run_operator_command("status", "--json"))
        reports: list[dict[str, Any]] = status["nodes"]
        for report in reports:
            if byte_count := report.get("peak_key_bytes"):
                self._record_byte_count("reported_key_bytes", report["name"], byte_count)
        return reports

    def get_counter(self, name: str, metric: str) -> float:
        """Returns the sum over all labels, or 0 while the node or the counter is absent."""
        port = METRICS_PORTS[get_role(name)]
        connection = http.client.HTTPConnection(self.network.addresses[name], port, timeout=10)
        try:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return 0
        finally:
            connection.close()
        return sum(map(float, re.findall(rf"^keylease_{metric}\b.* (\S+)$", text, re.MULTILINE)))

    def list_unready_nodes(self) -> dict[str, str]:
        """Returns the reason for each node that does not serve."""
        return {
            report["name"]: f"{report['state']} {report.get('detail', '')}"
            for report in self.get_node_reports()
            if report["state"] != "serving"
        }

    def wait_until_serving(self) -> None:
        try:
            wait_until(lambda: not self.list_unready_nodes(), "every node to serve")
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {self.list_unready_nodes()}") from error

    def find_leader(self, role: str, shard_index: int = 0) -> str:
        leaders: list[str] = []

        def has_one_leader() -> bool:
            leaders[:] = [
                report["name"]
                for report in self.get_node_reports()
                if report["role"] == role
                and report.get("leader")
                and SHARD_INDEXES_BY_NODE.get(report["name"], 0) == shard_index
            ]
            return len(leaders) == 1

        wait_until(has_one_leader, f"one {role} leader")
        return leaders[0]

    def _read_peak_resident_bytes(self, name: str) -> int:
        status = Path(f"/proc/{self._processes[name].pid}/status").read_text()
        match = re.search(r"VmHWM:\s+(\d+) kB", status)
        return int(match[1]) << 10 if match else 0

    def _record_worker_memory(self, name: str) -> None:
        if get_role(name) != "worker" or self._processes[name].returncode is not None:
            return
        byte_count = self._read_peak_resident_bytes(name)
        key = (name, self._key_budgets[name])
        if byte_count > self._peak_resident_bytes.get(key, 0):
            self._peak_resident_bytes[key] = byte_count
            self._record_byte_count("worker_memory", name, byte_count)

    def _record_byte_count(self, operation: str, name: str, byte_count: int) -> None:
        self.log.append_event(
            operation, node=name, byte_count=byte_count, key_budget_bytes=self._key_budgets[name]
        )

    def _record_exit(self, name: str, status: int) -> None:
        has_bad_disk = name in self.nodes_with_bad_disks
        self.log.append_event("node_exit", node=name, status=status, has_bad_disk=has_bad_disk)

    def _supervise_nodes(self) -> None:
        while True:
            time.sleep(0.25)
            with self._lock:
                for name, process in list(self._processes.items()):
                    self._record_worker_memory(name)
                    if process.poll() is not None:
                        self._record_exit(name, process.returncode)
                        self.start_node(name)
