"""Faults that outlast the servers' timeouts and backoffs, and planned restarts."""

import contextlib
import signal
import time

from fault_check.cluster import list_nodes
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.network import CLIENT
from fault_check.testbed import STORES, WORKERS, Testbed

# Exceeds every timeout of the manuals below 5 minutes, the longest of which is 2 minutes.
LONG_FAULT_DURATION_S = 130
# Exceeds the timeouts of the store client and of the client library.
OUTAGE_DURATION_S = 45
PROBE_INTERVAL_S = 15
CLOCK_SKEW_S = 30 * 86400


def lose_one_node_of_each_role(testbed: Testbed) -> None:
    """The others serve meanwhile. Afterwards the nodes that were lost must serve in their place."""
    cluster = testbed.cluster
    store, other_store, _ = testbed.generator.sample(STORES, len(STORES))
    paused_nodes = [cluster.find_leader("coordinator"), "gateway-0", store]
    isolated_nodes = [cluster.find_leader("metadata"), "worker-0"]
    other_nodes = [name for name in list_nodes() if name not in paused_nodes + isolated_nodes]
    for name in paused_nodes + isolated_nodes:
        testbed.record_fault("long_fault", name)
    with (
        cluster.pause_nodes(paused_nodes),
        cluster.network.partition_nodes(isolated_nodes, [*other_nodes, CLIENT]),
    ):
        end = time.monotonic() + LONG_FAULT_DURATION_S
        while (remaining_s := end - time.monotonic()) > 0:
            testbed.probe_service("one node of each role is lost")
            time.sleep(min(PROBE_INTERVAL_S, remaining_s))
    testbed.wait_for_recovery()
    replaced_nodes = [
        other_store,
        next(name for name in other_nodes if name.startswith("metadata")),
        *(name for name in other_nodes if not name.startswith(("store", "metadata"))),
    ]
    with cluster.kill_nodes(replaced_nodes):
        testbed.probe_service("the nodes that were lost replace the others")


def drain_during_long_outage(testbed: Testbed) -> None:
    """A routine regeneration waits for jobs that no worker runs, partly without a coordinator."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    testbed.record_fault("long_fault", "worker")
    with testbed.record_window("required_success", tenant=tenant):
        with cluster.pause_nodes(WORKERS):
            load.start_submissions(tenant, "risk_score", 40).result(STEP_TIMEOUT_S)
            regeneration = load.start_step("generate_keys", tenant=tenant, immediate=False)
            time.sleep(LONG_FAULT_DURATION_S)
            testbed.record_fault("long_fault", "coordinator")
            with cluster.kill_nodes(list_nodes("coordinator")):
                time.sleep(PROBE_INTERVAL_S)
        regeneration.result(STEP_TIMEOUT_S)
        load.run_step("wait_for_jobs", tenant=tenant)


def partition_role_with_open_jobs(testbed: Testbed, role: str, peer_roles: list[str]) -> None:
    """No node can take over, so the accepted jobs must wait and then succeed."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    with testbed.record_window("required_success", tenant=tenant):
        with contextlib.ExitStack() as outage:
            with cluster.pause_nodes(WORKERS):
                load.start_submissions(tenant, "risk_score", 40).result(STEP_TIMEOUT_S)
                testbed.record_fault("long_fault", role)
                outage.enter_context(
                    cluster.network.partition_nodes(list_nodes(role), list_nodes(*peer_roles))
                )
            time.sleep(OUTAGE_DURATION_S)
        load.run_step("wait_for_jobs", tenant=tenant)
    testbed.probe_service(f"every {role} is reachable again")


def partition_all_stores(testbed: Testbed) -> None:
    partition_role_with_open_jobs(testbed, "store", ["gateway", "coordinator", "worker"])


def partition_all_coordinators(testbed: Testbed) -> None:
    partition_role_with_open_jobs(testbed, "coordinator", ["worker"])


def advance_coordinator_clocks(testbed: Testbed) -> None:
    """30 days exceed the retention of `retained` and every submission window."""
    cluster, load = testbed.cluster, testbed.load
    coordinators = list_nodes("coordinator")
    load.run_jobs("checkpointed", "element_product", 2)
    load.run_step("delete_jobs", tenant="checkpointed")
    with load.reduce_traffic("idle"):
        testbed.probe_service("the background traffic ends")
        for name in coordinators:
            testbed.record_fault("skew_clock", name)
            cluster.kill_node(name)
            cluster.start_node(name, CLOCK_SKEW_S)
        time.sleep(PROBE_INTERVAL_S)
        cluster.restart_nodes(coordinators)
    with testbed.record_window("required_success", tenant="checkpointed"):
        load.run_jobs("checkpointed", "element_product", 2)
    load.run_step("reread_outcomes", tenant="retained")


def restart_nodes_in_turn(testbed: Testbed) -> None:
    """Follows the documented rolling restart, and passes over the workers three times."""
    cluster = testbed.cluster
    with testbed.record_window("no_failures", situation="the nodes restart in turn"):
        testbed.load.start_submissions("oversized", "deep_network", 6).result(STEP_TIMEOUT_S)
        for name in [*WORKERS, *WORKERS, *list_nodes()]:
            testbed.record_fault("stop_node", name)
            cluster.kill_node(name, signal.SIGTERM)
            cluster.start_node(name)
            cluster.wait_until_serving()
        testbed.load.run_step("wait_for_jobs", tenant="oversized")
