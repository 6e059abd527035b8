"""Partial partitions, misdirected addresses and slow links. Each lasts until its probe ends."""

import time

from fault_check.cluster import list_nodes
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.network import CLIENT
from fault_check.testbed import STORES, WORKERS, Testbed, list_replaceable_stores

# Exceeds the time in which a node notices that a peer is gone and connects again.
RECONNECTION_DURATION_S = 3


def choose_node(testbed: Testbed, role: str) -> str:
    """Returns the leader, if the role has one."""
    if role in ("coordinator", "metadata"):
        return testbed.cluster.find_leader(role)
    return testbed.generator.choice(list_nodes(role))


def partition_from_role(
    testbed: Testbed, role: str, peer_role: str, *, is_one_way: bool = False
) -> None:
    """One node of `role` reaches everything but `peer_role`, and its equals must take over."""
    network = testbed.cluster.network
    node = choose_node(testbed, role)
    peers = [name for name in list_nodes(peer_role) if name != node]
    testbed.record_fault("partial_partition", node, peer_role=peer_role)
    with (network.drop_packets if is_one_way else network.partition_nodes)([node], peers):
        testbed.probe_service(f"{node} reaches no {peer_role}")
        if (role, peer_role) == ("gateway", "store"):
            testbed.expect_unready_node(node, "it reaches no store")
    testbed.wait_for_recovery()


def partition_leader_from_roles(testbed: Testbed) -> None:
    """The leader keeps its connection to etcd."""
    for peer_role in ("gateway", "worker", "store"):
        partition_from_role(testbed, "coordinator", peer_role)


def partition_leader_in_part(testbed: Testbed) -> None:
    """The leader's packets to a role are lost, or it reaches one store and so no quorum."""
    for peer_role in ("gateway", "worker", "store"):
        partition_from_role(testbed, "coordinator", peer_role, is_one_way=True)
    leader = testbed.cluster.find_leader("coordinator")
    testbed.record_fault("partial_partition", leader, peer_role="store")
    with testbed.cluster.network.partition_nodes([leader], testbed.generator.sample(STORES, 2)):
        testbed.probe_service(f"{leader} reaches only one store")


def partition_followers_from_roles(testbed: Testbed) -> None:
    for role, peer_roles in {
        "gateway": ("store", "coordinator"),
        "worker": ("store", "worker"),
        "store": ("store", "gateway", "worker"),
        "metadata": ("coordinator", "metadata"),
    }.items():
        for peer_role in peer_roles:
            partition_from_role(testbed, role, peer_role)


def misdirect_stores_to_survivor(testbed: Testbed) -> None:
    """One store answers at all three addresses and is then emptied. It must never count twice."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    survivor = list_replaceable_stores(cluster)[0]
    first, second = (name for name in STORES if name != survivor)
    begin = time.monotonic()
    with cluster.pause_nodes(WORKERS):
        load.start_submissions(tenant, "risk_score", 20, record_count=1).result(STEP_TIMEOUT_S)
        testbed.record_fault("misdirect_stores", survivor)
        cluster.kill_node(first)
        cluster.kill_node(second)
    with (
        cluster.network.misdirect_address(first, survivor),
        cluster.network.misdirect_address(second, survivor),
    ):
        with testbed.record_window("no_input_quorum", tenant=tenant):
            submissions = load.start_submissions(tenant, "risk_score", 8, record_count=1)
            outcomes = load.start_step("wait_for_jobs", tenant=tenant)
            testbed.expect_unready_node(first, f"its address reaches {survivor}")
            time.sleep(RECONNECTION_DURATION_S)
            with cluster.kill_nodes([survivor]):
                cluster.disks[survivor].delete_files()
            # The empty store must not catch up with itself.
            time.sleep(RECONNECTION_DURATION_S)
            testbed.expect_unready_node(survivor, "it is empty and its peers are down")
        cluster.log.append_event("no_store_quorum", begin=begin, tenant=tenant)
    cluster.start_node(first)
    cluster.start_node(second)
    for step in (submissions, outcomes):
        step.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)


def misdirect_metadata_to_old_disk(testbed: Testbed) -> None:
    """A metadata node with an old disk answers at all three addresses. It must not resume."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    survivor, first, second = testbed.generator.sample(list_nodes("metadata"), 3)
    with cluster.pause_nodes([survivor]):
        cluster.disks[survivor].save_snapshot()
    load.run_jobs(tenant, "risk_score", 8, record_count=1)
    testbed.record_fault("misdirect_metadata", survivor)
    with (
        cluster.kill_nodes([first, second]),
        cluster.network.misdirect_address(first, survivor),
        cluster.network.misdirect_address(second, survivor),
    ):
        with cluster.kill_nodes([survivor]):
            cluster.disks[survivor].restore_snapshot()
        with testbed.record_window("no_input_quorum", tenant=tenant):
            submissions = load.start_submissions(tenant, "risk_score", 8, record_count=1)
            time.sleep(2 * RECONNECTION_DURATION_S)
            testbed.expect_unready_node(survivor, "its peers are down")
    submissions.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)


def misdirect_each_role(testbed: Testbed) -> None:
    """A node is down, and its address reaches another node of its role."""
    cluster = testbed.cluster
    for role in ("gateway", "coordinator", "worker", "store", "metadata"):
        node = choose_node(testbed, role)
        receiver = testbed.generator.choice([name for name in list_nodes(role) if name != node])
        testbed.record_fault("misdirect_address", node)
        with cluster.network.misdirect_address(node, receiver), cluster.kill_nodes([node]):
            testbed.probe_service(f"the address of {node} reaches {receiver}")
            testbed.expect_unready_node(node, f"it is down and its address reaches {receiver}")
        testbed.wait_for_recovery()


def limit_bandwidth_of_each_role(testbed: Testbed) -> None:
    """1 Mbit/s is far below what the background traffic needs of a store, gateway or worker."""
    for role in ("store", "gateway", "worker", "metadata", "coordinator"):
        node = choose_node(testbed, role)
        testbed.record_fault("limit_bandwidth", node)
        with testbed.cluster.network.limit_bandwidth(node, 1):
            time.sleep(RECONNECTION_DURATION_S)
            testbed.probe_service(f"{node} has a link of 1 Mbit/s")
        testbed.wait_for_recovery()


def upload_keys(testbed: Testbed, tenant: str, circuit: str, megabits_per_second: int) -> None:
    """The client's link is slow and the cluster is healthy, so no call may fail."""
    load = testbed.load
    testbed.record_fault("limit_bandwidth", CLIENT)
    with (
        load.reduce_traffic("idle"),
        testbed.cluster.network.limit_bandwidth(CLIENT, megabits_per_second),
        testbed.record_window("no_unavailability", tenant=tenant),
    ):
        load.run_step("generate_keys", tenant=tenant, immediate=False)
        with testbed.record_window("required_success", tenant=tenant):
            load.run_jobs(tenant, circuit, 1)


def upload_small_keys_slowly(testbed: Testbed) -> None:
    upload_keys(testbed, "draining", "risk_score", 3)


def upload_large_keys_slowly(testbed: Testbed) -> None:
    upload_keys(testbed, "oversized", "deep_network", 20)
