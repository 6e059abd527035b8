"""Metadata nodes that respond, but whose disk or link does no work."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from fault_check.cluster import Cluster
from fault_check.events import wait_until
from fault_check.testbed import Testbed

# strace's arguments for each fault. A failed disk lists no directory, so its log is unreadable.
INJECTIONS = {
    "failed": "fsync,fdatasync,pwrite64,fallocate,getdents64:error=EIO",
    "slow": "fsync,fdatasync:delay_enter=2s",
    "hung": "fsync,fdatasync,pwrite64,fallocate:delay_enter=3600s",
}
DISK_FAULTS = ["full", "read_only", *INJECTIONS]
LARGE_PACKET_BYTES = 1200


@contextlib.contextmanager
def inject_system_calls(cluster: Cluster, name: str, injection: str) -> Iterator[None]:
    """Applies to the node's processes and their future children."""
    process_ids = ",".join(map(str, cluster.network.list_process_ids(name)))
    calls = injection.partition(":")[0]
    options = ["-e", f"trace={calls}", "-e", f"inject={injection}", "-p", process_ids]
    status_path = Path(f"/proc/{cluster.get_process_id(name)}/status")
    with subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, *options]) as tracer:
        try:
            wait_until(lambda: "TracerPid:\t0\n" not in status_path.read_text(), "strace to attach")
            yield
        finally:
            tracer.kill()


@contextlib.contextmanager
def make_disk_read_only(cluster: Cluster, name: str) -> Iterator[None]:
    def try_remount() -> bool:
        with contextlib.suppress(RuntimeError):
            cluster.disks[name].set_read_only(True)
            return True
        return False

    # The kernel refuses the change while a file is open for writing, and etcd outlives its
    # supervisor briefly.
    with cluster.kill_nodes([name]):
        wait_until(try_remount, f"the disk of {name} to become read-only")
    yield
    cluster.disks[name].set_read_only(False)


def break_disk(cluster: Cluster, name: str, kind: str) -> contextlib.AbstractContextManager[None]:
    if kind == "full":
        return cluster.fill_disks([name])
    if kind == "read_only":
        return make_disk_read_only(cluster, name)
    return inject_system_calls(cluster, name, INJECTIONS[kind])


def restart_beside_faulty_disk(testbed: Testbed, kind: str) -> None:
    cluster = testbed.cluster
    faulty_name = cluster.find_leader("metadata")
    others = [name for name in cluster.select_nodes("metadata") if name != faulty_name]
    situation = f"the disk of {faulty_name} is {kind}"
    testbed.record_fault(f"{kind}_metadata_disk", faulty_name)
    with break_disk(cluster, faulty_name, kind):
        testbed.probe_service(situation)
        for names in ([testbed.generator.choice(others)], others):
            testbed.record_fault("kill_node", ", ".join(names))
            cluster.restart_nodes(names)
            testbed.probe_service(f"{situation}, and {names} have restarted")
            testbed.expect_condition(
                lambda: cluster.list_unready_nodes().keys().isdisjoint(others),
                f"{others} to serve while {situation}",
            )


def break_metadata_disks(testbed: Testbed) -> None:
    """etcd's leader gets each fault. One other node then restarts, and then all others."""
    for kind in DISK_FAULTS:
        restart_beside_faulty_disk(testbed, kind)
        testbed.wait_for_recovery()


def drop_large_metadata_packets(testbed: Testbed) -> None:
    cluster = testbed.cluster
    leader = cluster.find_leader("metadata")
    others = [name for name in cluster.select_nodes("metadata") if name != leader]
    testbed.record_fault("drop_large_packets", leader)
    with cluster.network.drop_packets([leader], others, LARGE_PACKET_BYTES):
        testbed.probe_service(f"the large packets of {leader} are lost")
