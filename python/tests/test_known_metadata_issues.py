"""Expected failures for the known issues of README.md on cuts between metadata nodes.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
Five metadata nodes pass with the triggers.
"""

import json

from isolated_cluster import Cluster, run_in_namespaces, run_shell
from test_known_issues import HAS_TRIGGER, detect_symptom, mark_known_issue
from test_node_faults import kill_node, set_up_tenant, wait_for_leaders

import keylease


def list_members(cluster: Cluster) -> list[str]:
    """Return the metadata nodes, with etcd's leader first."""
    nodes = sorted(cluster.list_nodes("metadata"), key=lambda node: not node.get("leader"))
    return [node["name"] for node in nodes]


def expect_service(client: keylease.Client) -> None:
    with detect_symptom(keylease.UnavailableError, keylease.DeadlineExceededError):
        result = client.run("offset", [[0.5]], timeout=60)
    assert abs(result["y"] - 1.5).max() <= result.error_bound


def restart_node_beside_cut_link(metadata_count: int) -> None:
    cluster = Cluster()
    cluster.start_on_hosts(metadata_count=metadata_count)
    client = set_up_tenant(cluster)
    first, second, third, *_ = list_members(cluster)
    if HAS_TRIGGER:
        cluster.cut_link(first, second)
    cluster.restart_node(third)
    expect_service(client)


def kill_leader_beside_blocked_peer_port(metadata_count: int) -> None:
    cluster = Cluster()
    cluster.start_on_hosts(metadata_count=metadata_count)
    client = set_up_tenant(cluster)
    [leader] = wait_for_leaders(cluster, 1)
    [standby] = {"coordinator-0", "coordinator-1"} - {leader}
    first, second, *_ = list_members(cluster)
    config = json.loads((cluster.directory / "nodes" / first / "config.json").read_text())
    port = config["node"]["etcd_peer_address"].rsplit(":", 1)[1]
    for source, destination in ((first, second), (second, first)) if HAS_TRIGGER else ():
        for selector in ("sport", "dport"):
            run_shell(
                f"ip -n {source} rule add to {cluster.addresses[destination]}"
                f" ipproto tcp {selector} {port} blackhole"
            )
    cluster.cut_link(first, standby)
    kill_node(cluster, leader)
    expect_service(client)


@mark_known_issue("restart-beside-cut-metadata-link", strict=False)
@run_in_namespaces
def test_metadata_node_restarts_while_its_peers_are_cut_off_from_each_other() -> None:
    restart_node_beside_cut_link(metadata_count=3)


@mark_known_issue("no-takeover-behind-cut-etcd-leader", strict=False)
@run_in_namespaces
def test_standby_takes_over_while_only_the_peer_port_of_etcd_is_blocked() -> None:
    kill_leader_beside_blocked_peer_port(metadata_count=3)


@run_in_namespaces
def test_one_of_five_metadata_nodes_restarts_while_two_are_cut_off_from_each_other() -> None:
    restart_node_beside_cut_link(metadata_count=5)


@run_in_namespaces
def test_standby_takes_over_among_five_metadata_nodes_with_a_blocked_peer_port() -> None:
    kill_leader_beside_blocked_peer_port(metadata_count=5)
