"""Metadata nodes that respond but cannot work, and leaders that lose only their large packets."""

import contextlib
import json
import shutil
import time
from pathlib import Path

from faulty_cluster import (
    FaultyCluster,
    check_job,
    get_metric,
    poll_condition,
    require_packet_filter,
    require_tracing,
    wait_for_job,
)
from isolated_cluster import Cluster, run_in_namespaces, run_shell
from test_node_faults import kill_node, set_up_tenant, wait_for_leaders

import keylease

SPARE_NAME = "metadata-3"
# The time limit of promise G7, as in the fault check.
RECOVERY_TIMEOUT_S = 60


def list_members(cluster: Cluster) -> list[str]:
    """Return the metadata nodes, with etcd's leader first."""
    nodes = sorted(cluster.list_nodes("metadata"), key=lambda node: not node.get("leader"))
    return [node["name"] for node in nodes]


def run_jobs(client: keylease.Client, job_count: int = 16) -> None:
    with keylease.Client(client.home, unavailable_timeout=RECOVERY_TIMEOUT_S) as retrying_client:
        batches = [[[0.5]]] * job_count
        for result in retrying_client.run_many(
            "offset", batches, max_in_flight=job_count, timeout=RECOVERY_TIMEOUT_S
        ):
            assert abs(result["y"] - 1.5).max() <= result.error_bound


def wait_for_detail(cluster: FaultyCluster, name: str, text: str) -> None:
    assert poll_condition(
        lambda: text in cluster.describe_nodes().get(name, ""), RECOVERY_TIMEOUT_S
    ), cluster.describe_nodes()


def stop_five_nodes_in_turn(cluster: FaultyCluster) -> keylease.Client:
    """Leave the most recent log on the first three only."""
    cluster.start_on_hosts(metadata_count=5)
    client = set_up_tenant(cluster)
    for name in ("metadata-3", "metadata-4"):
        cluster.kill_nodes(name)
        wait_for_job(client)
    cluster.kill_nodes("metadata-0", "metadata-1", "metadata-2")
    return client


@run_in_namespaces
def test_five_metadata_nodes_restart_beside_a_read_only_disk() -> None:
    cluster = FaultyCluster()
    client = stop_five_nodes_in_turn(cluster)
    cluster.make_disk_read_only("metadata-0")
    for index in range(5):
        cluster.restart_node(f"metadata-{index}")
    run_jobs(client)
    wait_for_detail(cluster, "metadata-0", "Read-only file system")


@require_tracing
@run_in_namespaces
def test_metadata_nodes_wait_for_peers_that_are_slow_to_start() -> None:
    cluster = FaultyCluster()
    client = stop_five_nodes_in_turn(cluster)
    # Without the fifth node, a restart needs all of the first three.
    shutil.rmtree(cluster.get_disk("metadata-3"))
    # In any order, one of these two is still rewriting its log while the other runs.
    for name, delay_s in (("metadata-0", 2), ("metadata-1", 4)):
        cluster.restart_node(name)
        wait_for_detail(cluster, name, "waiting for three")
        cluster.delay_calls(name, "rename,renameat,renameat2", delay_s)
    cluster.restart_node("metadata-2")
    cluster.restart_node("metadata-3")
    run_jobs(client)


def restart_node_beside_delayed_flushes(delay_s: int) -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    _, slow_name, restarted_name = list_members(cluster)
    cluster.delay_flushes(slow_name, delay_s)
    cluster.kill_nodes(restarted_name)
    # The slow node's log overtakes that of the stopped node.
    with contextlib.suppress(keylease.UnavailableError, keylease.DeadlineExceededError):
        check_job(client, timeout_s=10)
    cluster.restart_node(restarted_name)
    cluster.expect_slot(restarted_name, RECOVERY_TIMEOUT_S)
    run_jobs(client)


@require_tracing
@run_in_namespaces
def test_metadata_node_restarts_beside_a_slow_disk() -> None:
    restart_node_beside_delayed_flushes(delay_s=3)


@require_tracing
@run_in_namespaces
def test_metadata_node_restarts_beside_a_hung_disk() -> None:
    restart_node_beside_delayed_flushes(delay_s=600)


@run_in_namespaces
def test_one_of_five_metadata_nodes_rejoins_while_another_cannot_write() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    cluster.kill_nodes("metadata-4")
    cluster.make_disk_read_only("metadata-4")
    cluster.restart_node("metadata-4")
    wait_for_detail(cluster, "metadata-4", "Read-only file system")
    cluster.restart_node("metadata-0")
    cluster.expect_slot("metadata-0", RECOVERY_TIMEOUT_S)


def kill_node_during_join(cluster: FaultyCluster, name: str, peer_names: list[str]) -> None:
    joiner = cluster.get_nodes()[name]
    cluster.kill_nodes(name)
    # Its etcd then never gets the log.
    for peer_name in peer_names:
        block_peer_port(cluster, name, peer_name)
    cluster.restart_node(name)

    def has_started_etcd() -> bool:
        with contextlib.suppress(OSError):
            return get_metric(joiner, "metadata_etcd_starts_total") > 0
        return False

    assert poll_condition(has_started_etcd, RECOVERY_TIMEOUT_S)
    cluster.kill_nodes(name)
    for peer_name in peer_names:
        block_peer_port(cluster, name, peer_name, is_blocked=False)


@run_in_namespaces
def test_one_of_five_metadata_nodes_rejoins_after_another_was_lost_while_joining() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    client = set_up_tenant(cluster)
    kill_node_during_join(cluster, "metadata-4", [f"metadata-{index}" for index in range(4)])
    cluster.restart_node("metadata-0")
    cluster.expect_slot("metadata-0", RECOVERY_TIMEOUT_S)
    cluster.kill_nodes("metadata-1")
    run_jobs(client)


@run_in_namespaces
def test_four_of_five_metadata_nodes_restart_after_two_interrupted_joins() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    client = set_up_tenant(cluster)
    *names, lost_name = [f"metadata-{index}" for index in range(5)]
    kill_node_during_join(cluster, lost_name, names)
    kill_node_during_join(cluster, names[0], names[1:])
    cluster.kill_nodes(*names)
    for name in names:
        cluster.restart_node(name)
    run_jobs(client)


@run_in_namespaces
def test_metadata_spare_with_a_full_disk_evicts_no_healthy_node() -> None:
    cluster = FaultyCluster()
    cluster.mount_disk(SPARE_NAME)
    cluster.start_on_hosts(has_spare_metadata=True)
    cluster.fill_disk(SPARE_NAME)
    wait_for_detail(cluster, SPARE_NAME, "is full")
    cluster.kill_nodes("metadata-2")
    time.sleep(12)  # `spare_timeout_s` is 5.
    cluster.restart_node("metadata-2")
    cluster.expect_slot("metadata-2", RECOVERY_TIMEOUT_S)


@run_in_namespaces
def test_metadata_spare_replaces_a_node_with_a_read_only_disk() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(has_spare_metadata=True)
    cluster.kill_nodes("metadata-2")
    cluster.make_disk_read_only("metadata-2")
    cluster.restart_node("metadata-2")
    cluster.expect_slot(SPARE_NAME, RECOVERY_TIMEOUT_S)


def limit_free_space(cluster: FaultyCluster, name: str, free_bytes: int) -> None:
    disk = cluster.get_disk(name)
    run_shell(f"mount -o remount,size={shutil.disk_usage(disk).used + free_bytes} {disk}")


@run_in_namespaces
def test_metadata_spare_replaces_a_node_without_space_to_rejoin() -> None:
    cluster = FaultyCluster()
    cluster.mount_disk("metadata-2")
    cluster.start_on_hosts(has_spare_metadata=True)
    cluster.kill_nodes("metadata-2")
    disk = cluster.get_disk("metadata-2")
    shutil.rmtree(disk / "etcd")
    # etcd outlives its supervisor briefly, and its open files occupy space until it has ended.
    assert poll_condition(lambda: shutil.disk_usage(disk).used < 10_000_000, RECOVERY_TIMEOUT_S)
    limit_free_space(cluster, "metadata-2", 30_000_000)
    cluster.restart_node("metadata-2")
    cluster.expect_slot(SPARE_NAME, RECOVERY_TIMEOUT_S)


@run_in_namespaces
def test_metadata_nodes_restart_with_two_nearly_full_disks() -> None:
    cluster = FaultyCluster()
    names = [f"metadata-{index}" for index in range(3)]
    for name in names[:2]:
        cluster.mount_disk(name)
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    cluster.kill_nodes(*names)
    for name in names[:2]:
        limit_free_space(cluster, name, 3_000_000)
    for name in names:
        cluster.restart_node(name)
    run_jobs(client)


@require_packet_filter
@run_in_namespaces
def test_etcd_replaces_a_leader_that_loses_its_large_packets() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    leader, *followers = list_members(cluster)
    cluster.drop_packets(leader, followers, min_bytes=1200)
    for _ in range(3):
        run_jobs(client)


@require_packet_filter
@run_in_namespaces
def test_standby_replaces_a_leader_whose_large_packets_miss_the_scheduler() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(shard_count=2, mtu=9000)
    client = set_up_tenant(cluster)
    cluster.move_tenant("hospital", 1)
    wait_for_job(client)
    _, leader = wait_for_leaders(cluster, 2)
    cluster.drop_packets(leader, ["coordinator-0", "coordinator-1"], min_bytes=1501)
    for _ in range(3):
        run_jobs(client, job_count=64)


def restart_node_beside_cut_link(metadata_count: int) -> None:
    cluster = Cluster()
    cluster.start_on_hosts(metadata_count=metadata_count)
    client = set_up_tenant(cluster)
    first, second, third, *_ = list_members(cluster)
    cluster.cut_link(first, second)
    cluster.restart_node(third)
    run_jobs(client, job_count=1)


@run_in_namespaces
def test_metadata_node_restarts_while_its_peers_are_cut_off_from_each_other() -> None:
    restart_node_beside_cut_link(metadata_count=3)


@run_in_namespaces
def test_one_of_five_metadata_nodes_restarts_while_two_are_cut_off_from_each_other() -> None:
    restart_node_beside_cut_link(metadata_count=5)


@run_in_namespaces
def test_empty_metadata_node_restarts_while_its_peers_are_cut_off_from_each_other() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    first, second, third = list_members(cluster)
    cluster.kill_nodes(third)
    cluster.cut_link(first, second)
    shutil.rmtree(cluster.get_disk(third))
    cluster.restart_node(third)
    run_jobs(client, job_count=1)


def block_peer_port(
    cluster: Cluster, first_name: str, second_name: str, *, is_blocked: bool = True
) -> None:
    action = "add" if is_blocked else "del"
    config = json.loads((cluster.directory / "nodes" / first_name / "config.json").read_text())
    port = config["node"]["etcd_peer_address"].rsplit(":", 1)[1]
    for source, destination in ((first_name, second_name), (second_name, first_name)):
        for selector in ("sport", "dport"):
            run_shell(
                f"ip -n {source} rule {action} to {cluster.addresses[destination]}"
                f" ipproto tcp {selector} {port} blackhole"
            )


@require_tracing
@run_in_namespaces
def test_very_slow_voter_does_not_yield_to_a_node_that_cannot_join() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    leader_name, slow_name, blocked_name = list_members(cluster)
    cluster.kill_nodes(blocked_name)
    cluster.delay_flushes(slow_name, delay_s=0.55)
    for name in (leader_name, slow_name):
        block_peer_port(cluster, blocked_name, name)
    cluster.restart_node(blocked_name)
    log_path = Path(f"{slow_name}.log")
    assert not poll_condition(lambda: "its disk is slow" in log_path.read_text(), timeout_s=45)


def kill_leader_beside_blocked_peer_port(metadata_count: int) -> None:
    cluster = Cluster()
    cluster.start_on_hosts(metadata_count=metadata_count)
    client = set_up_tenant(cluster)
    [leader] = wait_for_leaders(cluster, 1)
    [standby] = {"coordinator-0", "coordinator-1"} - {leader}
    first, second, *_ = list_members(cluster)
    block_peer_port(cluster, first, second)
    cluster.cut_link(first, standby)
    kill_node(cluster, leader)
    run_jobs(client, job_count=1)


@run_in_namespaces
def test_standby_takes_over_while_only_the_peer_port_of_etcd_is_blocked() -> None:
    kill_leader_beside_blocked_peer_port(metadata_count=3)


@require_tracing
@run_in_namespaces
def test_standby_takes_over_through_a_metadata_node_with_a_slow_disk() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    [leader] = wait_for_leaders(cluster, 1)
    [standby] = {"coordinator-0", "coordinator-1"} - {leader}
    first, second, third = list_members(cluster)
    cluster.delay_flushes(third, delay_s=0.16)
    cluster.cut_link(first, second)
    cluster.cut_link(first, standby)
    kill_node(cluster, leader)
    run_jobs(client, job_count=1)


@run_in_namespaces
def test_standby_takes_over_among_five_metadata_nodes_with_a_blocked_peer_port() -> None:
    kill_leader_beside_blocked_peer_port(metadata_count=5)


def test_every_line_of_a_metadata_log_is_json(cluster: keylease.LocalCluster) -> None:
    path = Path(cluster.directory, "logs/metadata-0.log")
    *lines, _incomplete_line = path.read_text().split("\n")
    assert lines
    assert all(isinstance(json.loads(line), dict) for line in lines)
