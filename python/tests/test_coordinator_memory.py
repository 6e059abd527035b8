"""A bit that flips in the leading coordinator's memory."""

import os
import re
import signal
from pathlib import Path

import numpy as np
from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_node_faults import set_up_tenant

PAGE_BYTES = os.sysconf("SC_PAGESIZE")


def flip_first_bit(process_id: int, pattern: bytes) -> int:
    """Change every resident copy of `pattern` in a stopped process, and return their count."""
    directory, copy_count = Path(f"/proc/{process_id}"), 0
    with (
        (directory / "pagemap").open("rb", 0) as pages,
        (directory / "mem").open("r+b", 0) as memory,
    ):
        for line in (directory / "maps").read_text().splitlines():
            addresses, permissions, *fields = line.split()
            if permissions != "rw-p" or fields[3:] not in ([], ["[heap]"]):
                continue
            begin, end = (int(text, 16) // PAGE_BYTES for text in addresses.split("-"))
            entries = np.frombuffer(os.pread(pages.fileno(), 8 * (end - begin), 8 * begin), "<i8")
            # The sign bit marks a resident page.
            for run in re.finditer(b"\x01+", (entries < 0).tobytes()):
                address = (begin + run.start()) * PAGE_BYTES
                content = os.pread(memory.fileno(), len(run[0]) * PAGE_BYTES, address)
                for match in re.finditer(re.escape(pattern), content):
                    os.pwrite(memory.fileno(), bytes([pattern[0] ^ 1]), address + match.start())
                    copy_count += 1
    return copy_count


def list_coordinator_ids(cluster: Cluster) -> list[int]:
    return [node["pid"] for node in cluster.list_nodes("coordinator")]


def flip_in_processes(process_ids: list[int], pattern: bytes) -> int:
    """Apply `flip_first_bit` to each process, and return the count of all copies."""
    copy_count = 0
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
        copy_count += flip_first_bit(process_id, pattern)
        os.kill(process_id, signal.SIGCONT)
    return copy_count


@run_in_namespaces
def test_a_corrupt_job_record_never_replaces_the_durable_one() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)
    process_ids = list_coordinator_ids(cluster)
    result = client.run("offset", [[0.5]])
    assert flip_in_processes(process_ids, f"results/{result.job_id}/".encode()) > 0
    # This archives the record, and checks that the stores have every result.
    run_command("cluster", "backup", cluster.directory, "--output", "backup")
    assert client.get_job(result.job_id).get_result().values == result.values


@run_in_namespaces
def test_a_corrupt_tenant_record_never_replaces_the_durable_one() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    cluster.create_tenant("hospital")
    quota_bytes = 0x1357_9BDF_2468
    update = ("tenant", "update", "hospital", "--cluster", cluster.directory)
    run_command(*update, "--key-quota", quota_bytes)
    assert flip_in_processes(list_coordinator_ids(cluster), quota_bytes.to_bytes(8, "little")) > 0
    # This commits the whole record.
    run_command(*update, "--weight", 2)
    tenant = run_command("tenant", "list", "--cluster", cluster.directory)["tenants"][0]
    assert (tenant["weight"], tenant["key_quota_bytes"]) == (2, quota_bytes)
