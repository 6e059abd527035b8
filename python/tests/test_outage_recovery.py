"""Live clusters recover from an outage without an operator."""

from isolated_cluster import Cluster, run_in_namespaces
from test_node_faults import set_up_tenant, wait_until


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
