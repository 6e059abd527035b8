"""Expected failures for the known issues of README.md on faulty links.

With KEYLEASE_OMIT_TRIGGERS=1 and --runxfail, each test omits its trigger and must pass.
"""

from pathlib import Path

from faulty_cluster import (
    FaultyCluster,
    expect_jobs,
    wait_for_job,
)
from isolated_cluster import run_in_namespaces, run_shell
from test_known_issues import HAS_TRIGGER, mark_known_issue
from test_node_faults import set_up_tenant


@mark_known_issue("writes-need-etcd-beside-lost-store", strict=False)
@run_in_namespaces
def test_two_stores_take_writes_without_the_metadata_nodes() -> None:
    cluster = FaultyCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    for store in ("store-1", "store-2") if HAS_TRIGGER else ():
        for index in range(3):
            cluster.cut_link(store, f"metadata-{index}")
    cluster.kill_nodes("store-0")
    expect_jobs(client)


class NamedCluster(FaultyCluster):
    """Its topology has host names, which only the file `hosts` resolves."""

    def get_host(self, name: str) -> str:
        with Path("hosts").open("a") as file:
            file.write(f"{self.addresses[name]} {name}.test\n")
        return f"{name}.test"


@mark_known_issue("start-without-name-server", strict=False)
@run_in_namespaces
def test_worker_restarts_while_no_name_resolves() -> None:
    Path("hosts").touch()
    # Nothing listens there in these namespaces.
    Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
    run_shell("mount --bind hosts /etc/hosts && mount --bind resolv.conf /etc/resolv.conf")
    cluster = NamedCluster()
    cluster.start_on_hosts()
    client = set_up_tenant(cluster)
    wait_for_job(client)
    cluster.kill_nodes("worker-0")
    if HAS_TRIGGER:
        # The client's gateway and the worker's own address still resolve.
        names = ("gateway-0", "worker-0")
        Path("hosts").write_text("".join(f"{cluster.addresses[n]} {n}.test\n" for n in names))
    cluster.restart_node("worker-0")
    expect_jobs(client)
