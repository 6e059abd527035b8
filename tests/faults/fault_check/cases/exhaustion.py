"""Full disks and exhausted file descriptors."""

import contextlib
import time

from fault_check.cluster import list_nodes
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.testbed import STORES, Testbed

# Lets the background traffic use up the last free blocks, and lets every node attempt a write.
EXHAUSTION_DURATION_S = 3


def fill_one_disk_of_each_role(testbed: Testbed) -> None:
    cluster = testbed.cluster
    store = testbed.generator.choice(STORES)
    names = [store, cluster.find_leader("metadata"), *list_nodes("worker")]
    for name in names:
        testbed.record_fault("fill_disk", name)
    with cluster.fill_disks(names):
        testbed.expect_unready_node(store, "its disk is full", detail="full")
        time.sleep(EXHAUSTION_DURATION_S)
        testbed.probe_service(f"the disks of {names} are full")


def fill_store_group(testbed: Testbed) -> None:
    """Full stores must answer reads and deletions, also after a restart."""
    cluster, load, tenant = testbed.cluster, testbed.load, "checkpointed"
    load.run_jobs(tenant, "element_product", 8)
    testbed.record_fault("fill_store_group", "store")
    with cluster.fill_disks(STORES):
        for name in STORES:
            testbed.expect_unready_node(name, "its disk is full", detail="full")
        testbed.probe_service("every store is full", new_job_count=0)
        cluster.restart_nodes(STORES)
        testbed.probe_service("every store is full and has restarted", new_job_count=0)
        with testbed.record_window("no_unavailability", tenant=tenant):
            load.run_step("delete_jobs", tenant=tenant)
    cluster.wait_until_serving()
    testbed.probe_service("the stores have space again")


def fill_metadata_disks(testbed: Testbed) -> None:
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    testbed.record_fault("fill_metadata_disks", "metadata")
    with testbed.record_window("required_success", tenant=tenant):
        with cluster.fill_disks(list_nodes("metadata")):
            submissions = load.start_submissions(tenant, "risk_score", 100)
            time.sleep(3 * EXHAUSTION_DURATION_S)
            # A member that starts must allocate its log.
            cluster.restart_nodes([testbed.generator.choice(list_nodes("metadata"))])
            time.sleep(EXHAUSTION_DURATION_S)
        submissions.result(STEP_TIMEOUT_S)
        load.run_step("wait_for_jobs", tenant=tenant)


def exhaust_descriptors(testbed: Testbed) -> None:
    """`cluster status` connects to each node while accept() fails, and again afterwards."""
    cluster = testbed.cluster
    with contextlib.ExitStack() as faults:
        for name in list_nodes():
            testbed.record_fault("exhaust_descriptors", name)
            faults.enter_context(cluster.exhaust_descriptors(name))
        cluster.get_node_reports()
        time.sleep(EXHAUSTION_DURATION_S)
    cluster.wait_until_serving()
    testbed.probe_service("every node has file descriptors again")
