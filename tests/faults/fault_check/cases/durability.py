"""Lost quorums, old disks and changes of leader at the moments when they could lose a job."""

import contextlib
import time

from fault_check.cluster import SPARE_METADATA, SPARE_STORE, SPARE_TIMEOUT_S, get_role, list_nodes
from fault_check.events import wait_until
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.testbed import (
    ARCHIVAL_DURATION_S,
    CHECKPOINT_DURATION_S,
    LIGHT_PROGRESS_JOB_COUNT,
    STORES,
    WORKERS,
    Testbed,
    list_replaceable_stores,
    replace_leader,
)

# Archival, the submission window of `merging-1`, and two passes of the merger.
MERGE_DURATION_S = 8


def lose_store_quorum(testbed: Testbed) -> None:
    """Runs jobs while one store is up, and then empties that store."""
    cluster, load = testbed.cluster, testbed.load
    survivor = list_replaceable_stores(cluster)[0]
    with contextlib.ExitStack() as outage:
        with cluster.pause_nodes(WORKERS):
            begin = time.monotonic()
            load.start_submissions("draining", "risk_score", 40).result(STEP_TIMEOUT_S)
            testbed.record_fault("lose_store_quorum", survivor)
            outage.enter_context(cluster.kill_nodes([n for n in STORES if n != survivor]))
        outcomes = load.start_step("wait_for_jobs", tenant="draining")
        time.sleep(3)
        with cluster.kill_nodes([survivor]):
            cluster.log.append_event("no_store_quorum", begin=begin)
            cluster.disks[survivor].delete_files()
    outcomes.result(STEP_TIMEOUT_S)


def submit_without_store_quorum(testbed: Testbed) -> None:
    """Submits to an idle cluster with one running store, and then empties that store."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    survivor = list_replaceable_stores(cluster)[0]
    with load.reduce_traffic("none"):
        # A gateway needs two stores to load the plan, and each retry selects another gateway.
        for _ in range(4):
            load.run_jobs(tenant, "risk_score", 1, record_count=1)
        time.sleep(1)  # The background jobs in flight end.
        testbed.record_fault("submit_without_store_quorum", survivor)
        with cluster.kill_nodes([name for name in STORES if name != survivor]):
            begin = time.monotonic()
            submissions = []
            for _ in range(4):
                submissions.append(load.start_submissions(tenant, "risk_score", 1, record_count=1))
                time.sleep(0.3)
            reads = load.start_step("read_open_jobs", tenant=tenant)
            time.sleep(1)
            with cluster.kill_nodes([survivor]):
                cluster.log.append_event("no_input_quorum", begin=begin, tenant=tenant)
                cluster.disks[survivor].delete_files()
        for step in [*submissions, reads]:
            step.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)


def race_collection(testbed: Testbed) -> None:
    """Pauses the leader amid uploads, until its successor has archived and collected."""
    cluster, load = testbed.cluster, testbed.load
    leader = cluster.find_leader("coordinator")
    steps = [
        load.start_submissions("tenant-0", "element_product", 2, has_several_parts=True),
        load.start_submissions("tenant-0", "risk_score", 100),
        load.start_step("regenerate_keys", tenant="tenant-2", immediate=False),
    ]
    load.wait_for_progress(30)
    testbed.record_fault("pause_during_collection", leader)
    with cluster.pause_nodes([leader]):
        for step in steps:
            step.result(STEP_TIMEOUT_S)
        load.run_step("wait_for_jobs", tenant="tenant-0")
        time.sleep(5)


def run_light_traffic(testbed: Testbed) -> None:
    """Delays acceptances and acknowledgments by pauses while the workers are idle."""
    cluster, load = testbed.cluster, testbed.load
    with load.reduce_traffic("light"):
        for role in ("store", "metadata"):
            for duration_s in (0.2, 0.4, 1):
                load.wait_for_progress(LIGHT_PROGRESS_JOB_COUNT)
                testbed.record_fault("pause_quorum", role)
                with cluster.pause_nodes(list_nodes(role)[1:]):
                    time.sleep(duration_s)
        load.wait_for_progress(LIGHT_PROGRESS_JOB_COUNT)


def roll_back_merged_tombstones(testbed: Testbed) -> None:
    """Reads through a store whose disk is older than deletions that have merged since."""
    cluster, load = testbed.cluster, testbed.load
    target = list_replaceable_stores(cluster)[0]
    with cluster.pause_nodes([target]):
        cluster.disks[target].save_snapshot()
    load.run_step("delete_jobs", tenant="merging-1")
    time.sleep(MERGE_DURATION_S)
    testbed.record_fault("roll_back_merged_tombstones", target)
    with cluster.kill_nodes([target]):
        cluster.disks[target].restore_snapshot()
    cluster.wait_until_serving()
    for name in STORES:
        if name != target:
            with cluster.pause_nodes([name]):
                load.run_step("reread_light_traffic")
            cluster.wait_until_serving()


def replace_leader_across_checkpoints(testbed: Testbed) -> None:
    """Replaces the leader while job records are in log segments, checkpointed, and removed."""
    cluster, load, tenant = testbed.cluster, testbed.load, "checkpointed"
    begin = time.monotonic()
    leader = cluster.find_leader("coordinator")
    with cluster.pause_nodes(WORKERS):
        load.start_submissions(tenant, "element_product", 20).result(STEP_TIMEOUT_S)
        time.sleep(CHECKPOINT_DURATION_S)
        load.start_submissions(tenant, "element_product", 20).result(STEP_TIMEOUT_S)
        testbed.record_fault("kill_before_checkpoint", leader)
        cluster.restart_nodes([leader])
        load.run_step("read_open_jobs", tenant=tenant)
        # The new leader checkpoints the segments of its predecessor.
        time.sleep(CHECKPOINT_DURATION_S)
        testbed.record_fault("kill_after_checkpoint", "coordinator")
        cluster.restart_nodes(list_nodes("coordinator"))
        load.run_step("read_open_jobs", tenant=tenant)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)
    load.run_step("delete_jobs", tenant=tenant)
    time.sleep(ARCHIVAL_DURATION_S + CHECKPOINT_DURATION_S)
    replace_leader(testbed, "kill_after_removal")
    load.run_step("read_jobs", tenant=tenant)


def kill_cluster(testbed: Testbed) -> None:
    testbed.record_fault("kill_cluster", "all")
    testbed.cluster.restart_nodes(testbed.cluster.node_names)


def rely_on_spare(testbed: Testbed, spare_name: str, lost_node: str) -> None:
    """Once the spare has replaced `lost_node`, one peer loses its disk and the other pauses."""
    cluster = testbed.cluster
    peers = [name for name in list_nodes(get_role(lost_node)) if name != lost_node]
    emptied_node, paused_node = peers
    wait_until(lambda: cluster.has_spare_taken_over(spare_name), f"{spare_name} to take over")
    testbed.record_fault("empty_disk", emptied_node)
    with cluster.kill_nodes([emptied_node]):
        cluster.disks[emptied_node].delete_files()
    wait_until(lambda: set(cluster.list_unready_nodes()) == {lost_node}, "the others to serve")
    with cluster.pause_nodes([paused_node]):
        testbed.probe_service(f"only {spare_name} and the emptied {emptied_node} have the data")


def replace_store_by_spare(testbed: Testbed) -> None:
    """Loses a store, and the leader during its replacement."""
    cluster = testbed.cluster
    lost_store = list_replaceable_stores(cluster)[0]
    cluster.add_spare_node(SPARE_STORE)
    testbed.record_fault("lose_store", lost_store)
    with cluster.kill_nodes([lost_store]):
        time.sleep(SPARE_TIMEOUT_S + testbed.generator.uniform(0, 3))
        replace_leader(testbed, "kill_during_replacement")
        rely_on_spare(testbed, SPARE_STORE, lost_store)


def replace_metadata_by_spare(testbed: Testbed) -> None:
    cluster = testbed.cluster
    cluster.add_spare_node(SPARE_METADATA)
    leader = cluster.find_leader("metadata")
    testbed.record_fault("lose_metadata", leader)
    with cluster.kill_nodes([leader]):
        rely_on_spare(testbed, SPARE_METADATA, leader)
