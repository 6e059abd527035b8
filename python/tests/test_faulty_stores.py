"""A lost store beside a restart, and a store whose disk hangs."""

import re
import time
from pathlib import Path

import numpy as np
from faulty_cluster import (
    SETUP_TIMEOUT_S,
    FaultyCluster,
    require_tracing,
    wait_for_job,
)
from isolated_cluster import run_in_namespaces
from test_node_faults import set_up_tenant

import keylease


@run_in_namespaces
def test_spare_replaces_a_lost_store_after_another_store_has_restarted() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(has_spare_store=True)
    wait_for_job(set_up_tenant(cluster))
    cluster.kill_nodes("store-0")
    cluster.restart_node("store-1")
    cluster.expect_slot("store-3", timeout_s=30)


@require_tracing
@run_in_namespaces
def test_store_with_a_hung_disk_bounds_its_memory() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(worker_count=2, gateway_count=2)
    client = keylease.Client(set_up_tenant(cluster).home, unavailable_timeout=SETUP_TIMEOUT_S)
    records = np.full((200_000, 1), 0.5)
    status_path = Path(f"/proc/{cluster.get_process('store-1').pid}/status")

    def measure_memory_mib() -> int:
        return int(re.search(r"RssAnon:\s+(\d+)", status_path.read_text())[1]) >> 10

    client.run("offset", records)
    cluster.delay_flushes("store-1", delay_s=600)
    initial_mib, deadline = measure_memory_mib(), time.monotonic() + 45
    while time.monotonic() < deadline:
        client.delete_jobs([result.job_id for result in client.run_many("offset", [records] * 4)])
        # Four senders may each have 16 MiB in flight.
        assert measure_memory_mib() - initial_mib <= 128
    print(f"The store has grown by {measure_memory_mib() - initial_mib} MiB")
