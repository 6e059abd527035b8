"""Expected failures for the known issues of README.md on metadata nodes.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import shutil
from pathlib import Path

from faulty_cluster import SETUP_TIMEOUT_S, FaultyCluster, expect_jobs, poll_condition
from isolated_cluster import run_in_namespaces
from test_known_issues import HAS_TRIGGER, mark_known_issue
from test_metadata_faults import SPARE_NAME, block_peer_port, kill_node_during_join
from test_node_faults import set_up_tenant

NAMES = [f"metadata-{index}" for index in range(5)]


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


@mark_known_issue("spare-waits-for-unwritable-names", strict=False)
@run_in_namespaces
def test_metadata_spare_resumes_its_join_beside_an_old_disk_that_is_read_only() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts(has_spare_metadata=True)
    client = set_up_tenant(cluster)
    names_path = cluster.get_disk(NAMES[1]) / "member-names"
    old_names = names_path.read_bytes()
    for name in NAMES[:2]:
        block_peer_port(cluster, SPARE_NAME, name)
    cluster.kill_nodes(NAMES[2])
    log_path = Path(f"{SPARE_NAME}.log")
    assert poll_condition(lambda: "etcd_started" in log_path.read_text(), SETUP_TIMEOUT_S)
    cluster.kill_nodes(SPARE_NAME, *NAMES[:2])
    for name in NAMES[:2]:
        block_peer_port(cluster, SPARE_NAME, name, is_blocked=False)
    names_path.write_bytes(old_names)
    if HAS_TRIGGER:
        cluster.make_disk_read_only(NAMES[1])
    for name in (SPARE_NAME, *NAMES[:2]):
        cluster.restart_node(name)
    expect_jobs(client)
