"""A cluster on hosts whose disks and links can be faulty."""

import contextlib
import os
import re
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from isolated_cluster import UNSHARE_COMMAND, Cluster, KnownIssueError, run_command, run_shell
from test_known_issues import detect_symptom

import keylease

SETUP_TIMEOUT_S = 300
# Without its trigger, each test's cluster recovers within a few seconds.
RECOVERY_TIMEOUT_S = 20


def require_command(command: str) -> pytest.MarkDecorator:
    """Skip the test unless the shell command `command` succeeds in private namespaces."""
    process = subprocess.run(
        [*UNSHARE_COMMAND, "sh", "-c", command], capture_output=True, check=False
    )
    return pytest.mark.skipif(process.returncode != 0, reason=f"this machine cannot run {command}")


require_packet_filter = require_command(
    "nft 'add table ip probe; add chain ip probe input { type filter hook input priority 0; }'"
)
require_tracing = require_command("strace -e trace=none true")


def poll_condition(condition: Callable[[], bool], timeout_s: float) -> bool:
    """Return whether `condition` becomes true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def check_job(client: keylease.Client, timeout_s: float) -> None:
    result = client.run("offset", [[0.5]], timeout=timeout_s)
    assert abs(result["y"] - 1.5).max() <= result.error_bound


def wait_for_job(client: keylease.Client) -> None:
    """Run a job of the set-up, which may follow a failover on an overloaded machine."""
    with keylease.Client(client.home, unavailable_timeout=SETUP_TIMEOUT_S) as retrying_client:
        check_job(retrying_client, SETUP_TIMEOUT_S)


def expect_jobs(client: keylease.Client, job_count: int = 16) -> None:
    """Raise `KnownIssueError` unless `job_count` concurrent jobs succeed."""
    with detect_symptom(keylease.UnavailableError, keylease.DeadlineExceededError):
        results = list(
            client.run_many(
                "offset", [[[0.5]]] * job_count, max_in_flight=job_count, timeout=RECOVERY_TIMEOUT_S
            )
        )
    assert all(abs(result["y"] - 1.5).max() <= result.error_bound for result in results)


def read_metrics(node: dict[str, Any]) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{node['metrics_address']}/metrics", timeout=SETUP_TIMEOUT_S) as page:
        return page.read().decode()


def get_metric(node: dict[str, Any], prefix: str) -> float:
    """Return the sum of the series whose name and labels start with `keylease_{prefix}`."""
    pattern = rf"^keylease_{re.escape(prefix)}.* (\S+)$"
    return sum(map(float, re.findall(pattern, read_metrics(node), re.MULTILINE)))


class FaultyCluster(Cluster):
    """Its methods apply to the nodes of `start_on_hosts`."""

    def get_process(self, name: str) -> subprocess.Popen[bytes]:
        return self.processes[list(self.addresses).index(name)]

    def kill_nodes(self, *names: str) -> None:
        for name in names:
            self.get_process(name).kill()
        for name in names:
            self.get_process(name).wait()

    def get_nodes(self) -> dict[str, dict[str, Any]]:
        status = run_command("cluster", "status", self.directory, check=False)
        return {node["name"]: node for node in status["nodes"]}

    def has_slot(self, name: str) -> bool:
        node = self.get_nodes()[name]
        return node["state"] in ("serving", "degraded") and not node.get("spare")

    def expect_slot(self, name: str, timeout_s: float = RECOVERY_TIMEOUT_S) -> None:
        """Raise `KnownIssueError` unless node `name` serves as a member within `timeout_s`."""
        if not poll_condition(lambda: self.has_slot(name), timeout_s):
            raise KnownIssueError(f"{name} has no slot: {self.describe_nodes()}")

    def describe_nodes(self) -> dict[str, str]:
        nodes = self.get_nodes().items()
        return {name: node["detail"] for name, node in nodes if node.get("detail")}

    def get_disk(self, name: str) -> Path:
        return Path("data", name).absolute()

    def mount_disk(self, name: str) -> None:
        """Give node `name` a file system of its own, before its first start."""
        self.get_disk(name).mkdir(parents=True)
        run_shell(f"mount -t tmpfs -o size=1g tmpfs {self.get_disk(name)}")

    def fill_disk(self, name: str) -> None:
        """Leave no free byte on the file system of `mount_disk`."""
        disk = self.get_disk(name)
        run_shell(f"mount -o remount,size={shutil.disk_usage(disk).used + 2**20} {disk}")
        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(2**22))

    def make_disk_read_only(self, name: str) -> None:
        disk = self.get_disk(name)
        run_shell(f"mount --bind {disk} {disk} && mount -o remount,bind,ro {disk}")

    def delay_flushes(self, name: str, delay_s: float) -> None:
        """Delay each `fsync` and `fdatasync` of node `name` and its children by `delay_s`."""
        self.delay_calls(name, "fsync,fdatasync", delay_s)

    def delay_calls(self, name: str, calls: str, delay_s: float) -> None:
        """Delay the comma-separated system `calls` of node `name` and its children."""
        pids = [str(self.get_process(name).pid)]
        for path in Path("/proc").glob("[0-9]*/status"):
            with contextlib.suppress(OSError):
                if f"\nPPid:\t{pids[0]}\n" in path.read_text():
                    pids.append(path.parent.name)
        command = (
            f"strace -qq -f -o {os.devnull} -e trace={calls}"
            f" -e inject={calls}:delay_enter={delay_s}s -p {','.join(pids)}"
        )
        self.tracer = subprocess.Popen(command.split())
        status_path = Path("/proc", pids[0], "status")
        assert poll_condition(
            lambda: "TracerPid:\t0\n" not in status_path.read_text(), SETUP_TIMEOUT_S
        )

    def drop_packets(self, sender: str, receivers: list[str], min_bytes: int) -> None:
        """Drop the packets of at least `min_bytes` that `sender` sends to `receivers`."""
        rules = (
            "add table ip faults;"
            " add chain ip faults input { type filter hook input priority 0; };"
            f" add rule ip faults input ip saddr {self.addresses[sender]}"
            f" meta length >= {min_bytes} drop"
        )
        for receiver in receivers:
            run_shell(f"nsenter --net=/run/netns/{receiver} nft '{rules}'")
