"""A cluster whose nodes each have a loopback address and their own copy of their files.

A host gets new files only where docs/operations.md says so, and its `config.json` becomes stale.
"""

import json
import random
import shutil
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from faulty_cluster import poll_condition
from isolated_cluster import PROGRAM_DIRECTORY, run_command

RETRYABLE_EXIT_CODE = 75
TIMEOUT_S = 240
DATA_ROOT = Path("data")
HOST_ROOT = Path("hosts")


class CommandError(RuntimeError):
    pass


class HostedCluster:
    directory = Path("cluster")

    def __init__(self, seed: int, program_directory: Path = PROGRAM_DIRECTORY) -> None:
        # Selects only interruptions, so that timing does not change the sequence of procedures.
        self.generator = random.Random(seed)
        self.nodes: dict[str, dict[str, Any]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.store_group_successors: dict[int, int] = {}
        self.host_count = 0
        # By the first two arguments, how long the last successful command took.
        self.durations_s: dict[tuple[object, ...], float] = {}
        # The release of the operator and of new hosts, and that of each installed host.
        self.program_directory = program_directory
        self.host_program_directories: dict[str, Path] = {}

    def add_node(self, role: str, **fields: object) -> str:
        self.host_count += 1
        name, host = f"{role}-{self.host_count}", f"127.0.1.{self.host_count}"
        self.nodes[name] = {"name": name, "role": role, "host": host, "listen_host": host, **fields}
        return name

    def add_store_group(self, group: int) -> list[str]:
        return [self.add_node("store", store_group=group) for _ in range(3)]

    def add_shard(self, shard: int) -> list[str]:
        return [self.add_node("coordinator", shard=shard) for _ in range(2)]

    def list_names(self, *roles: str, **fields: object) -> list[str]:
        return [
            name
            for name, node in self.nodes.items()
            if node["role"] in roles and fields.items() <= node.items()
        ]

    def list_store_groups(self) -> list[int]:
        return sorted({self.nodes[name]["store_group"] for name in self.list_names("store")})

    def list_shards(self) -> list[int]:
        return sorted({self.nodes[name]["shard"] for name in self.list_names("coordinator")})

    def _start_command(self, arguments: Iterable[object]) -> subprocess.Popen[str]:
        command = [self.program_directory / "keylease", *map(str, arguments), "--json"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def run_command(self, *arguments: object) -> dict[str, Any]:
        """Return the output of `keylease ARGUMENTS`, which is repeated after a retryable error."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            start_time, process = time.monotonic(), self._start_command(arguments)
            output = process.communicate(timeout=TIMEOUT_S)[0]
            if process.returncode == 0:
                self.durations_s[arguments[:2]] = time.monotonic() - start_time
                return json.loads(output)
            message = f"{' '.join(map(str, arguments))} exited with {process.returncode}: {output}"
            # Nodes read their new credentials only periodically.
            is_retryable = (
                process.returncode == RETRYABLE_EXIT_CODE or "command after 10 s" in output
            )
            if not is_retryable or time.monotonic() > deadline:
                raise CommandError(message)
            print("  repeating", message, flush=True)
            time.sleep(0.5)

    def run_with_interruption(self, *arguments: object) -> dict[str, Any]:
        """As `run_command`, but often kill the first attempt, or crash a node during it."""
        target = self.generator.choice([None, "command", "command", "node"])
        max_delay_s = self.durations_s.get(arguments[:2], 2 ** self.generator.uniform(-3, 2))
        delay_s = self.generator.uniform(0, max_delay_s)
        name = self.generator.choice(sorted(self.processes))
        if target is not None:
            process = self._start_command(arguments)
            try:
                process.wait(delay_s)
            except subprocess.TimeoutExpired:
                print(f"  killing {name if target == 'node' else target} after {delay_s:.2f} s")
                if target == "node":
                    self.restart_nodes([name])
                else:
                    process.kill()
            output = process.communicate(timeout=TIMEOUT_S)[0]
            if process.returncode == 0:
                return json.loads(output)
        return self.run_command(*arguments)

    def configure(self) -> None:
        topology = {
            "format_version": 1,
            "data_root": str(DATA_ROOT.absolute()),
            "worker_defaults": {"key_budget": "200MB", "thread_count": 1},
            "settings": {"allow_insecure_parameters": True},
            "nodes": list(self.nodes.values()),
            "store_group_successors": {
                group: successor
                for group, successor in self.store_group_successors.items()
                if group not in self.list_store_groups()
            },
        }
        Path("topology.json").write_text(json.dumps(topology))
        self.run_command("cluster", "configure", self.directory, "--topology", "topology.json")

    def initialize(self) -> None:
        self.run_with_interruption("cluster", "init", self.directory)
        self.wait_until_serving()

    def wait_until_serving(self) -> None:
        def get_states() -> set[str]:
            status = run_command("cluster", "status", self.directory, check=False)
            return {node["state"] for node in status["nodes"]}

        assert poll_condition(lambda: get_states() == {"serving"}, TIMEOUT_S)

    def deploy_nodes(self, names: Iterable[str]) -> None:
        self.install_nodes(names)
        self.start_nodes(names)
        self.initialize()

    def install_nodes(self, names: Iterable[str]) -> None:
        """Configure the topology, and copy the files of only the nodes `names`."""
        self.configure()
        for name in names:
            shutil.rmtree(HOST_ROOT / name, ignore_errors=True)
            shutil.copytree(self.directory / "nodes" / name, HOST_ROOT / name)
            self.host_program_directories[name] = self.program_directory

    def remove_nodes(self, names: list[str]) -> None:
        self.stop_nodes(names)
        for name in names:
            del self.nodes[name]
            shutil.rmtree(DATA_ROOT / name, ignore_errors=True)
        self.configure()

    def copy_credentials(self, names: Iterable[str], pattern: str = "*.pem") -> None:
        for name in names:
            for path in (self.directory / "nodes" / name).glob(pattern):
                shutil.copy(path, HOST_ROOT / name / "copy")
                (HOST_ROOT / name / "copy").replace(HOST_ROOT / name / path.name)

    def distribute_credentials(self, names: list[str]) -> None:
        """Copy the files of the `pending_nodes` `names`, and restart the metadata nodes in turn."""
        self.copy_credentials(names)
        for name in names:
            if self.nodes[name]["role"] == "metadata":
                self.restart_nodes([name])
                self.wait_until_serving()

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            program = self.host_program_directories[name] / "keyleased"
            config_path = (HOST_ROOT / name / "config.json").absolute()
            with Path(f"{name}.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [program, self.nodes[name]["role"], "--config", config_path],
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,  # For its own share of the CPU time, like a daemon.
                )

    def stop_nodes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in list(names)]
        for process in processes:
            assert process.poll() is None, f"{process.args} has exited"
            process.kill()
        for process in processes:
            process.wait()

    def restart_nodes(self, names: list[str]) -> None:
        self.stop_nodes(names)
        self.start_nodes(names)

    def move_data(self, output_directory: Path) -> None:
        """Stop the cluster, and move away the data of the stores and metadata nodes."""
        self.stop_nodes(self.processes)
        output_directory.mkdir()
        for name in self.list_names("store", "metadata"):
            (DATA_ROOT / name).rename(output_directory / name)
