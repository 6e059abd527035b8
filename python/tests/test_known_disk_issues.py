"""Expected failures for the known issues of README.md on faulty disks and spares.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import contextlib
import re
import shutil
import time
from pathlib import Path

import numpy as np
from faulty_cluster import (
    SETUP_TIMEOUT_S,
    FaultyCluster,
    check_job,
    expect_jobs,
    poll_condition,
    require_tracing,
    wait_for_job,
)
from isolated_cluster import KnownIssueError, run_in_namespaces
from test_known_issues import HAS_TRIGGER, mark_known_issue
from test_known_metadata_issues import list_members
from test_node_faults import set_up_tenant

import keylease

SPARE_NAME = "metadata-3"


@mark_known_issue("faulty-disk-blocks-restart", strict=False)
@run_in_namespaces
def test_five_metadata_nodes_restart_beside_a_read_only_disk() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    client = set_up_tenant(cluster)
    names = [f"metadata-{index}" for index in range(5)]
    # Only the first three have the most recent log.
    for name in names[3:]:
        cluster.kill_nodes(name)
        wait_for_job(client)
    cluster.kill_nodes(*names)
    cluster.make_disk_read_only(names[0])
    for name in names if HAS_TRIGGER else names[1:]:
        cluster.restart_node(name)
    expect_jobs(client)


@require_tracing
@mark_known_issue("faulty-disk-blocks-restart", strict=False)
@run_in_namespaces
def test_metadata_node_restarts_beside_a_slow_disk() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    _, slow_name, restarted_name = list_members(cluster)
    if HAS_TRIGGER:
        cluster.delay_flushes(slow_name, delay_s=3)
    cluster.kill_nodes(restarted_name)
    # The slow node's log overtakes that of the stopped node.
    with contextlib.suppress(keylease.UnavailableError, keylease.DeadlineExceededError):
        check_job(client, timeout_s=10)
    cluster.restart_node(restarted_name)
    cluster.expect_slot(restarted_name)
    expect_jobs(client)


@mark_known_issue("faulty-disk-blocks-restart", strict=False)
@run_in_namespaces
def test_one_of_five_metadata_nodes_rejoins_while_another_fails_to_join() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    cluster.kill_nodes("metadata-4")
    if HAS_TRIGGER:
        cluster.make_disk_read_only("metadata-4")
        cluster.restart_node("metadata-4")
        time.sleep(5)  # It claims its slot.
    cluster.restart_node("metadata-0")
    cluster.expect_slot("metadata-0")


@mark_known_issue("faulty-disk-blocks-restart", strict=False)
@run_in_namespaces
def test_metadata_nodes_restart_beside_a_copy_of_another_disk() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    names = [f"metadata-{index}" for index in range(3)]
    cluster.kill_nodes(names[2])
    wait_for_job(client)
    cluster.kill_nodes(*names)
    shutil.rmtree(cluster.get_disk(names[0]))
    if HAS_TRIGGER:
        shutil.copytree(cluster.get_disk(names[1]), cluster.get_disk(names[0]))
    for name in names:
        cluster.restart_node(name)
    expect_jobs(client)


@mark_known_issue("spares-ignore-faulty-disks", strict=False)
@run_in_namespaces
def test_metadata_spare_with_a_full_disk_evicts_no_healthy_node() -> None:
    cluster = FaultyCluster()
    cluster.mount_disk(SPARE_NAME)
    cluster.start_on_hosts(has_spare_metadata=True)
    if HAS_TRIGGER:
        cluster.fill_disk(SPARE_NAME)
    cluster.kill_nodes("metadata-2")
    time.sleep(12)  # `spare_timeout_s` is 5.
    cluster.restart_node("metadata-2")
    if not poll_condition(lambda: any(map(cluster.has_slot, ("metadata-2", SPARE_NAME))), 15):
        raise KnownIssueError(f"the third slot stays empty: {cluster.describe_nodes()}")


@mark_known_issue("spares-ignore-faulty-disks", strict=False)
@run_in_namespaces
def test_metadata_spare_replaces_a_node_with_a_read_only_disk() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(has_spare_metadata=True)
    cluster.kill_nodes("metadata-2")
    if HAS_TRIGGER:
        cluster.make_disk_read_only("metadata-2")
        cluster.restart_node("metadata-2")
    cluster.expect_slot(SPARE_NAME)


@mark_known_issue("spare-store-waits-for-lost-store", strict=False)
@run_in_namespaces
def test_spare_replaces_a_lost_store_after_another_store_has_restarted() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(has_spare_store=True)
    wait_for_job(set_up_tenant(cluster))
    cluster.kill_nodes("store-0")
    if HAS_TRIGGER:
        cluster.restart_node("store-1")
    cluster.expect_slot("store-3", timeout_s=30)


@require_tracing
@mark_known_issue("hung-store-memory-grows", strict=False)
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
    if HAS_TRIGGER:
        cluster.delay_flushes("store-1", delay_s=600)
    initial_mib, deadline = measure_memory_mib(), time.monotonic() + 45
    while time.monotonic() < deadline:
        client.delete_jobs([result.job_id for result in client.run_many("offset", [records] * 4)])
        # Four senders may each have 16 MiB in flight.
        if (growth_mib := measure_memory_mib() - initial_mib) > 128:
            raise KnownIssueError(f"the store has grown by {growth_mib} MiB")
