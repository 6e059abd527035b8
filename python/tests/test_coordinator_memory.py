"""A bit that flips in the leading coordinator's memory."""

import os
import re
import signal
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path

import numpy as np
from faulty_cluster import poll_condition
from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_node_faults import set_up_tenant

PAGE_BYTES = os.sysconf("SC_PAGESIZE")

# Returns the offsets of the bytes to change in a run of pages.
Matcher = Callable[[bytes], Iterable[int]]


def flip_first_bit(process_id: int, find_offsets: Matcher) -> int:
    """Change every resident match in a stopped process, and return their count."""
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
                for offset in find_offsets(content):
                    os.pwrite(memory.fileno(), bytes([content[offset] ^ 1]), address + offset)
                    copy_count += 1
    return copy_count


def list_coordinator_ids(cluster: Cluster) -> list[int]:
    return [node["pid"] for node in cluster.list_nodes("coordinator")]


def flip_in_processes(process_ids: list[int], pattern: bytes) -> int:
    """Change the first byte of every copy of `pattern`, and return their count."""
    return flip_matches(
        process_ids,
        lambda content: (match.start() for match in re.finditer(re.escape(pattern), content)),
    )


def flip_matches(process_ids: list[int], find_offsets: Matcher) -> int:
    """Apply `flip_first_bit` to each process, and return the count of all copies."""
    copy_count = 0
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
        copy_count += flip_first_bit(process_id, find_offsets)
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


@run_in_namespaces
def test_corrupt_usage_counts_never_replace_the_durable_ones() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)

    def run_job_and_read_usage() -> list[int]:
        client.run("offset", [[0.5]])
        [usage] = run_command("tenant", "usage", "--cluster", cluster.directory)["tenants"]
        return [usage["input_bytes"], usage["result_bytes"]]

    job_bytes = run_job_and_read_usage()
    pattern = np.array(run_job_and_read_usage(), "<u8").tobytes()
    assert flip_in_processes(list_coordinator_ids(cluster), pattern) > 0
    assert run_job_and_read_usage() == [3 * byte_count for byte_count in job_bytes]


@run_in_namespaces
def test_a_corrupt_open_job_never_replaces_the_durable_one() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)
    [worker] = cluster.list_nodes("worker")
    os.kill(worker["pid"], signal.SIGSTOP)
    job = client.submit("offset", [[0.5]])

    def read_acceptance_time() -> str:
        return str(run_command("job", "status", job.job_id, "--home", "hospital")["accepted_at"])

    acceptance_time = read_acceptance_time()
    unix_s = round(datetime.fromisoformat(acceptance_time).timestamp())

    def find_times(content: bytes) -> list[int]:
        """Select the third byte of each time in that second, whose flip changes it by 65 s."""
        indexes = np.flatnonzero(np.frombuffer(content, "<i8") // 1000 == unix_s)
        return [8 * int(index) + 2 for index in indexes]

    assert flip_matches(list_coordinator_ids(cluster), find_times) > 0
    os.kill(worker["pid"], signal.SIGCONT)
    job.get_result()
    assert read_acceptance_time() == acceptance_time


@run_in_namespaces
def test_a_corrupt_ledger_never_replaces_the_durable_one() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    cluster.create_tenant("hospital")
    period_s = 0x1357_9BDE
    # Its varint, before and after the flip.
    stored_period, flipped_period = (bytes([low, 0xB7, 0xDE, 0x9A, 0x01]) for low in (0xDE, 0xDF))
    options = ("--cluster", cluster.directory)
    run_command("tenant", "update", "hospital", *options, "--retention", period_s)
    process_ids = list_coordinator_ids(cluster)

    def count_ledgers(content: bytes) -> int:
        return sum(content in path.read_bytes() for path in cluster.directory.glob("*/**/ledger"))

    assert poll_condition(lambda: count_ledgers(stored_period) == len(process_ids), 60)
    assert flip_in_processes(process_ids, period_s.to_bytes(8, "little")) > 0
    # This rewrites each coordinator's file.
    cluster.create_tenant("clinic")
    assert poll_condition(lambda: count_ledgers(b"clinic") == len(process_ids), 60)
    assert count_ledgers(flipped_period) == 0
