"""Live clusters recover from an outage without an operator."""

import os
import signal

import pytest
from isolated_cluster import Cluster, run_command, run_in_namespaces
from test_node_faults import set_up_tenant, wait_until

import keylease


@run_in_namespaces
def test_submission_that_fails_during_a_store_outage_releases_the_quota() -> None:
    cluster = Cluster()
    cluster.start_on_loopback()
    client = set_up_tenant(cluster)
    run_command("tenant", "update", "hospital", "--cluster", cluster.directory, "--quota", 1)
    failing_client = keylease.Client(client.home, unavailable_timeout=2)
    client.run("offset", [[0.5]])
    batch = client.encrypt("offset", [[0.5]])
    for node in cluster.list_nodes("store")[:2]:
        os.kill(node["pid"], signal.SIGKILL)
    with pytest.raises(keylease.UnavailableError):
        failing_client.submit_batch(batch)
    run_command("cluster", "up", cluster.directory)
    client.run("offset", [[0.5]], timeout=90)


@run_in_namespaces
def test_spare_replaces_a_metadata_node_that_only_it_reaches() -> None:
    cluster = Cluster()
    cluster.start_on_hosts(has_spare_metadata=True)
    client = set_up_tenant(cluster)
    for name in ("metadata-1", "metadata-2"):
        cluster.cut_link("metadata-0", name)

    def has_replaced_node() -> bool:
        nodes = cluster.list_nodes("metadata")
        members = [node for node in nodes if node["state"] == "serving" and not node.get("spare")]
        return [node["name"] for node in members] == ["metadata-1", "metadata-2", "metadata-3"]

    wait_until(has_replaced_node, timeout_s=90)
    result = client.run("offset", [[0.5]])
    assert abs(result["y"] - 1.5).max() <= result.error_bound
