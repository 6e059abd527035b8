"""Expected failures for the known issues of README.md on metadata nodes.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import shutil
from pathlib import Path

from faulty_cluster import (
    FaultyCluster,
    expect_jobs,
    poll_condition,
    require_tracing,
)
from isolated_cluster import KnownIssueError, run_in_namespaces
from test_known_issues import HAS_TRIGGER, mark_known_issue
from test_metadata_faults import block_peer_port, kill_node_during_join, list_members
from test_node_faults import set_up_tenant

NAMES = [f"metadata-{index}" for index in range(5)]


@mark_known_issue("four-of-five-do-not-restart", strict=False)
@run_in_namespaces
def test_four_of_five_metadata_nodes_restart_after_two_interrupted_joins() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    client = set_up_tenant(cluster)
    kill_node_during_join(cluster, NAMES[4], NAMES[:4])
    if HAS_TRIGGER:
        kill_node_during_join(cluster, NAMES[0], NAMES[1:4])
    cluster.kill_nodes(*NAMES[:4])
    for name in NAMES[:4]:
        cluster.restart_node(name)
    expect_jobs(client)


@mark_known_issue("five-nodes-lack-a-third-voter", strict=False)
@run_in_namespaces
def test_five_metadata_nodes_restart_with_one_joining_one_empty_and_one_read_only() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(metadata_count=5)
    client = set_up_tenant(cluster)
    kill_node_during_join(cluster, NAMES[4], NAMES[:4])
    cluster.kill_nodes(*NAMES[:4])
    shutil.rmtree(cluster.get_disk(NAMES[0]))
    if HAS_TRIGGER:
        cluster.make_disk_read_only(NAMES[2])
    for name in NAMES:
        cluster.restart_node(name)
    expect_jobs(client)


@mark_known_issue("slow-voter-yields-to-failing-node", strict=False)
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
    if HAS_TRIGGER:
        cluster.restart_node(blocked_name)
    log_path = Path(f"{slow_name}.log")
    if poll_condition(lambda: "its disk is slow" in log_path.read_text(), timeout_s=45):
        raise KnownIssueError(f"{slow_name} has stopped, although {blocked_name} cannot join")
