"""Expected failures for the known issues of README.md on metadata nodes.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

import shutil

from faulty_cluster import FaultyCluster, expect_jobs
from isolated_cluster import run_in_namespaces
from test_known_issues import HAS_TRIGGER, mark_known_issue
from test_metadata_faults import kill_node_during_join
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
