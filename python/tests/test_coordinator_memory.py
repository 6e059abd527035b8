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


@run_in_namespaces
def test_a_corrupt_job_record_never_replaces_the_durable_one() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)
    process_ids = [node["pid"] for node in cluster.list_nodes("coordinator")]
    result = client.run("offset", [[0.5]])
    copy_count = 0
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
        copy_count += flip_first_bit(process_id, f"results/{result.job_id}/".encode())
        os.kill(process_id, signal.SIGCONT)
    assert copy_count > 0
    # This archives the record, and checks that the stores have every result.
    run_command("cluster", "backup", cluster.directory, "--output", "backup")
    assert client.get_job(result.job_id).get_result().values == result.values
