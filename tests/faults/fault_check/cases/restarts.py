"""Restarts with old and empty disks while another machine of the same role is lost."""

import time

from fault_check.cluster import get_role
from fault_check.events import wait_until
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.network import CLIENT
from fault_check.testbed import STORES, Testbed, list_replaceable_stores

# Exceeds the interval at which an idle store reads the in-sync record.
IN_SYNC_POLL_DURATION_S = 6


def wait_until_in_sync(testbed: Testbed, names: list[str]) -> None:
    """Waits until the stores `names`, and no others, have been in sync for a poll interval."""
    start_time = time.monotonic()

    def has_stayed_in_sync() -> bool:
        nonlocal start_time
        counts = [testbed.cluster.get_counter(name, "store_in_sync_replicas") for name in names]
        if set(counts) != {len(names)}:
            start_time = time.monotonic()
        return time.monotonic() - start_time > IN_SYNC_POLL_DURATION_S

    wait_until(has_stayed_in_sync, f"{names} to be in sync")


def save_disks(testbed: Testbed, names: list[str]) -> None:
    """Takes snapshots, and makes them old."""
    with testbed.cluster.pause_nodes(names):
        for name in names:
            testbed.cluster.disks[name].save_snapshot()
    testbed.load.run_jobs("probe", "risk_score", 12)


def damage_disk(testbed: Testbed, name: str, kind: str) -> None:
    testbed.record_fault(kind, name)
    disk = testbed.cluster.disks[name]
    if kind == "roll_back_disk":
        disk.restore_snapshot()
    else:
        disk.delete_files()


def draw_stores(testbed: Testbed) -> list[str]:
    """Returns the stores, and first one whose disk may be bad."""
    first = testbed.generator.choice(list_replaceable_stores(testbed.cluster))
    return [first, *testbed.generator.sample([name for name in STORES if name != first], 2)]


def restart_store_beside_lost_peer(testbed: Testbed) -> None:
    cluster = testbed.cluster
    restarted_store, lost_store, third_store = draw_stores(testbed)
    save_disks(testbed, [restarted_store])
    testbed.record_fault("lose_store", lost_store)
    with cluster.kill_nodes([lost_store]):
        wait_until_in_sync(testbed, [restarted_store, third_store])
        with cluster.kill_nodes([restarted_store]):
            damage_disk(testbed, restarted_store, "roll_back_disk")
        testbed.probe_service(f"{restarted_store} has an old disk while {lost_store} is lost")
        with cluster.kill_nodes([restarted_store]):
            damage_disk(testbed, restarted_store, "empty_disk")
        testbed.expect_unready_node(restarted_store, "one disk cannot prove an identity")


def restart_store_beside_excluded_peer(testbed: Testbed) -> None:
    """Only the lost store has the latest results, so the other two must not serve."""
    cluster, load = testbed.cluster, testbed.load
    restarted_store, lost_store, excluded_store = draw_stores(testbed)
    wait_until_in_sync(testbed, STORES)
    save_disks(testbed, [restarted_store])
    others = [name for name in cluster.node_names if name != excluded_store]
    testbed.record_fault("partition_both_ways", excluded_store)
    with cluster.network.partition_nodes([excluded_store], [*others, CLIENT]):
        load.run_jobs("probe", "risk_score", 12)
        cluster.kill_node(lost_store)
        with cluster.kill_nodes([restarted_store]):
            damage_disk(testbed, restarted_store, "roll_back_disk")
    reads = load.start_step("reread_outcomes", tenant="probe")
    time.sleep(10)
    testbed.expect_unready_node(restarted_store, f"{excluded_store} was excluded", "catching up")
    cluster.start_node(lost_store)
    reads.result(STEP_TIMEOUT_S)


def restart_metadata_beside_lost_peer(testbed: Testbed) -> None:
    cluster = testbed.cluster
    lost_node = cluster.find_leader("metadata")
    others = [name for name in cluster.select_nodes("metadata") if name != lost_node]
    testbed.record_fault("lose_metadata", lost_node)
    with cluster.kill_nodes([lost_node]):
        for kind in ("roll_back_disk", "empty_disk"):
            name = testbed.generator.choice(others)
            save_disks(testbed, [name])
            with cluster.kill_nodes([name]):
                damage_disk(testbed, name, kind)
            testbed.probe_service(f"{name} restarts while {lost_node} is lost")
            wait_until(
                lambda: set(cluster.list_unready_nodes()) == {lost_node}, "the others to serve"
            )


def lose_power(testbed: Testbed, metadata_fault: str, has_old_store_disk: bool) -> None:
    cluster = testbed.cluster
    old_store, lost_store, _ = draw_stores(testbed)
    bad_member, lost_member = testbed.generator.sample(cluster.select_nodes("metadata"), 2)
    lost_nodes = [lost_store, lost_member, "coordinator-0", "gateway-0", "worker-0"]
    save_disks(testbed, [old_store, bad_member])
    wait_until_in_sync(testbed, STORES)
    testbed.record_fault("kill_cluster", "all")
    # The metadata nodes stop first, so that no store is excluded between two kills.
    names = sorted(cluster.node_names, key=lambda name: get_role(name) != "metadata")
    with cluster.pause_nodes(names):
        for name in names:
            cluster.kill_node(name)
    damage_disk(testbed, bad_member, metadata_fault)
    if has_old_store_disk:
        damage_disk(testbed, old_store, "roll_back_disk")
    for name in names:
        if name not in lost_nodes:
            cluster.start_node(name)
    testbed.probe_service(f"{lost_nodes} have not returned after a power loss")
    for name in lost_nodes:
        cluster.start_node(name)
    cluster.wait_until_serving()


def lose_power_and_one_machine(testbed: Testbed) -> None:
    """One node of each role stays down."""
    lose_power(testbed, "empty_disk", has_old_store_disk=False)
    # A job whose input is on the lost disk and on the old one would wait for the lost store.
    with testbed.load.reduce_traffic("none"):
        lose_power(testbed, "roll_back_disk", has_old_store_disk=True)
