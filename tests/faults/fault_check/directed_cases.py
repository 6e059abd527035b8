"""Faults with an exact timing or target. They record events, and promises.py judges them."""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from fault_check.cluster import KEY_BUDGET_BYTES, Cluster, list_nodes
from fault_check.events import wait_until
from fault_check.load_client import STEP_TIMEOUT_S, LoadClient

WORKERS = list_nodes("worker")
STORES = list_nodes("store")
IN_FLIGHT_JOB_COUNT = 300
MAX_ATTEMPT_COUNT = 10
LIGHT_PROGRESS_JOB_COUNT = 20
# Archival, the submission window of `merging-1`, and two passes of the merger.
MERGE_DURATION_S = 8
# Their results are several times the quota of `limited`.
MAX_QUOTA_JOB_COUNT = 100
# More than a change of coordinator may miscount, and less than the quota.
FAILOVER_RESULT_BYTES = 30 << 20
# Exceeds the 6 s after which a log segment is checkpointed.
CHECKPOINT_DURATION_S = 8
ARCHIVAL_DURATION_S = 5
# Exceeds the 4,096 inputs of one tenant that may wait in a gateway.
BURST_JOB_COUNT = 5000
# Each of EXPANDING_TENANTS has 100 MiB of seeded keys, and as many bytes of expansions.
LARGE_KEY_BUDGET_BYTES = 256 << 20
EXPANDING_TENANTS = ["oversized", "expanding-0", "expanding-1"]
# Four leases precede the first expansion, and each later operation expands one segment.
EXPANSION_JOB_COUNT = 20


@dataclass(frozen=True)
class Testbed:
    cluster: Cluster
    load: LoadClient
    # What is wrong with substituted keys: "step", "tenant" or "generation".
    mismatch: str
    searches_memory: bool

    def record_fault(self, kind: str, node: str) -> None:
        self.cluster.log.append_event("fault", kind=kind, node=node)


def replace_leader(testbed: Testbed, kind: str) -> None:
    leader = testbed.cluster.find_leader("coordinator")
    testbed.record_fault(kind, leader)
    testbed.cluster.restart_nodes([leader])


def repeat_until_effective(attempt: partial[bool]) -> None:
    """Repeats a case whose fault missed its target. The histories of all attempts are checked."""
    if not any(attempt() for _ in range(MAX_ATTEMPT_COUNT)):
        raise RuntimeError(f"{attempt.func.__name__} missed its target {MAX_ATTEMPT_COUNT} times")


def kill_coordinator_during_regeneration(testbed: Testbed, *, immediate: bool) -> bool:
    """Returns whether the kill preceded the acknowledgment."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    old_generation = load.run_step("get_generation", tenant=tenant)["generation"]
    leader = cluster.find_leader("coordinator")
    begin = time.monotonic()
    with cluster.pause_nodes(WORKERS):
        load.start_submissions(tenant, "risk_score", IN_FLIGHT_JOB_COUNT).result(STEP_TIMEOUT_S)
        regeneration = load.start_step("regenerate_keys", tenant=tenant, immediate=immediate)
        state = {"generation": old_generation}
        while state["generation"] == old_generation and not regeneration.done():
            state = load.run_step("get_generation", tenant=tenant)
        is_midway = state["generation"] > old_generation and not state["is_acknowledged"]
        testbed.record_fault("kill_during_regeneration", leader)
        cluster.restart_nodes([leader])
        if immediate:
            # The acknowledgment must not depend on workers, and comes before any old job can end.
            regeneration.result(STEP_TIMEOUT_S)
    regeneration.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event(
        "interrupted_regeneration",
        begin=begin,
        tenant=tenant,
        generation=old_generation,
        immediate=immediate,
        job_count=IN_FLIGHT_JOB_COUNT,
        is_midway=is_midway,
    )
    cluster.wait_until_serving()
    load.wait_for_progress(50)
    return is_midway


def interrupt_regenerations(testbed: Testbed) -> None:
    for immediate in (False, True):
        repeat_until_effective(
            partial(kill_coordinator_during_regeneration, testbed, immediate=immediate)
        )


def lose_store_quorum(testbed: Testbed) -> None:
    """Runs jobs while one store is up, and then empties that store."""
    cluster, load = testbed.cluster, testbed.load
    survivor = list_replaceable_stores(cluster)[0]
    with contextlib.ExitStack() as outage:
        with cluster.pause_nodes(WORKERS):
            begin = time.monotonic()
            load.start_submissions("draining", "risk_score", 40).result(STEP_TIMEOUT_S)
            testbed.record_fault("lose_store_quorum", survivor)
            outage.enter_context(cluster.kill_nodes([n for n in STORES if n != survivor]))
        outcomes = load.start_step("wait_for_jobs", tenant="draining")
        time.sleep(3)
        with cluster.kill_nodes([survivor]):
            cluster.log.append_event("no_store_quorum", begin=begin)
            cluster.disks[survivor].delete_files()
    outcomes.result(STEP_TIMEOUT_S)


def race_collection(testbed: Testbed) -> None:
    """Pauses the leader amid uploads, until its successor has archived and collected."""
    cluster, load = testbed.cluster, testbed.load
    leader = cluster.find_leader("coordinator")
    steps = [
        load.start_submissions("tenant-0", "element_product", 2, has_several_parts=True),
        load.start_submissions("tenant-0", "risk_score", 100),
        load.start_step("regenerate_keys", tenant="tenant-2", immediate=False),
    ]
    load.wait_for_progress(30)
    testbed.record_fault("pause_during_collection", leader)
    with cluster.pause_nodes([leader]):
        for step in steps:
            step.result(STEP_TIMEOUT_S)
        load.run_step("wait_for_jobs", tenant="tenant-0")
        time.sleep(5)


def substitute_keys(testbed: Testbed, node: str, locations: list[str]) -> None:
    kind = f"substitute_{node.partition('-')[0]}_key"
    testbed.cluster.log.append_event(
        "fault", kind=kind, node=node, mismatch=testbed.mismatch, tenant="substituted"
    )
    if testbed.load.substitute_keys("substituted", testbed.mismatch, locations) == 0:
        raise RuntimeError(f"no key of the tenant `substituted` was found in {locations}")


def renew_substituted_keys(testbed: Testbed) -> None:
    testbed.load.run_step("regenerate_keys", tenant="substituted", immediate=True)


def substitute_stored_keys(testbed: Testbed) -> None:
    """With one good replica the jobs must succeed. With none they must fail."""
    cluster = testbed.cluster
    for stores, job_timeout_s in ((STORES[1:], 0), (STORES, 2)):
        renew_substituted_keys(testbed)
        with cluster.kill_nodes(WORKERS):
            time.sleep(0.3)  # The third replica is written in the background.
            for name in stores:
                segment_directory = cluster.disks[name].path / "segments"
                substitute_keys(testbed, name, [str(segment_directory)])
        begin = time.monotonic()
        testbed.load.run_jobs("substituted", "matrix_product", 6, job_timeout_s=job_timeout_s)
        if stores != STORES:
            cluster.log.append_event("required_success", begin=begin, tenant="substituted")
    renew_substituted_keys(testbed)


@contextlib.contextmanager
def drain_workers(cluster: Cluster, names: list[str]) -> Iterator[None]:
    for name in names:
        cluster.run_operator_command("drain", name)
    yield
    for name in names:
        cluster.run_operator_command("undrain", name)


def overwrite_worker_memory(testbed: Testbed) -> bool:
    """Returns whether the worker computed with the wrong keys, and another one fetched from it."""
    cluster, load = testbed.cluster, testbed.load
    target, *others = WORKERS
    with drain_workers(cluster, others):
        renew_substituted_keys(testbed)
        load.run_jobs("substituted", "matrix_product", 2)
        with cluster.pause_nodes([target]):
            process_id = cluster.network.list_process_ids(target)[0]
            substitute_keys(testbed, target, [f"pid:{process_id}"])
        target_calls = load.run_jobs("substituted", "matrix_product", 4)
    begin = time.monotonic()
    with drain_workers(cluster, [target]):
        peer_calls = load.run_jobs("substituted", "matrix_product", 6)
    cluster.log.append_event("required_success", begin=begin, tenant="substituted")
    results = [call["result"] for call in target_calls if "result" in call]
    is_used = any(result["code"] != "OK" or result["error"] > result["bound"] for result in results)
    return is_used and any("peer_key_bytes" in call for call in peer_calls)


def substitute_resident_keys(testbed: Testbed) -> None:
    """Suspends the background traffic, which would evict the overwritten keys before their use."""
    if not testbed.searches_memory:
        return
    with testbed.load.reduce_traffic("none"):
        repeat_until_effective(partial(overwrite_worker_memory, testbed))
    renew_substituted_keys(testbed)


def exceed_key_budgets(testbed: Testbed) -> None:
    """Adds jobs whose keys are several times a worker's budget to the background traffic."""
    begin = time.monotonic()
    testbed.load.run_jobs("oversized", "deep_network", 4)
    testbed.cluster.log.append_event("required_success", begin=begin, tenant="oversized")


def kill_coordinator_during_prefetch(testbed: Testbed) -> bool:
    """Returns whether the kill preceded the commit, which waits for the paused workers."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    old_generation = load.run_step("get_generation", tenant=tenant)["generation"]
    leader = cluster.find_leader("coordinator")
    with cluster.pause_nodes(WORKERS):
        regeneration = load.start_step("regenerate_keys", tenant=tenant, immediate=False)
        load.start_submissions(tenant, "risk_score", 20).result(STEP_TIMEOUT_S)
        time.sleep(0.7)
        generation = load.run_step("get_generation", tenant=tenant)["generation"]
        testbed.record_fault("kill_during_prefetch", leader)
        cluster.restart_nodes([leader])
    regeneration.result(STEP_TIMEOUT_S)
    begin = time.monotonic()
    load.run_jobs(tenant, "risk_score", 4)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)
    cluster.wait_until_serving()
    return bool(generation == old_generation)


def interrupt_prefetch(testbed: Testbed) -> None:
    repeat_until_effective(partial(kill_coordinator_during_prefetch, testbed))


def run_light_traffic(testbed: Testbed) -> None:
    """Leaves cores idle, so that jobs start early, and delays their acceptance by pauses."""
    cluster, load = testbed.cluster, testbed.load
    with load.reduce_traffic("light"):
        for role in ("store", "metadata"):
            for duration_s in (0.2, 0.4, 1):
                load.wait_for_progress(LIGHT_PROGRESS_JOB_COUNT)
                testbed.record_fault("pause_quorum", role)
                with cluster.pause_nodes(list_nodes(role)[1:]):
                    time.sleep(duration_s)
        load.wait_for_progress(LIGHT_PROGRESS_JOB_COUNT)


def list_replaceable_stores(cluster: Cluster) -> list[str]:
    """Returns the stores whose disk may be lost within the assumptions."""
    return [name for name in STORES if name in cluster.nodes_with_bad_disks] or STORES


def start_early_without_store_quorum(testbed: Testbed) -> None:
    """Submits to an idle cluster whose one running store offers the inputs, and then empties it."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    survivor = list_replaceable_stores(cluster)[0]
    with load.reduce_traffic("none"):
        # A gateway needs two stores to load the plan, and each retry selects another gateway.
        for _ in range(4):
            load.run_jobs(tenant, "risk_score", 1)
        time.sleep(1)  # The background jobs in flight end.
        testbed.record_fault("start_early_without_store_quorum", survivor)
        with cluster.kill_nodes([name for name in STORES if name != survivor]):
            begin = time.monotonic()
            submissions = []
            for _ in range(4):
                submissions.append(load.start_submissions(tenant, "risk_score", 1))
                time.sleep(0.3)
            reads = load.start_step("read_open_jobs", tenant=tenant)
            time.sleep(1)
            with cluster.kill_nodes([survivor]):
                cluster.log.append_event("no_input_quorum", begin=begin, tenant=tenant)
                cluster.disks[survivor].delete_files()
        for step in [*submissions, reads]:
            step.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)


def roll_back_merged_tombstones(testbed: Testbed) -> None:
    """Reads through a store whose disk is older than deletions that have merged since."""
    cluster, load = testbed.cluster, testbed.load
    target = list_replaceable_stores(cluster)[0]
    with cluster.pause_nodes([target]):
        cluster.disks[target].save_snapshot()
    load.run_step("delete_jobs", tenant="merging-1")
    time.sleep(MERGE_DURATION_S)
    testbed.record_fault("roll_back_merged_tombstones", target)
    with cluster.kill_nodes([target]):
        cluster.disks[target].restore_snapshot()
    cluster.wait_until_serving()
    for name in STORES:
        if name != target:
            with cluster.pause_nodes([name]):
                load.run_step("reread_light_traffic")
            cluster.wait_until_serving()


def exhaust_result_quota(testbed: Testbed) -> None:
    """Replaces the leader once on the way to the quota. Deleting the jobs must lift the refusal."""
    cluster, load, tenant = testbed.cluster, testbed.load, "limited"
    load.run_jobs(tenant, "element_product", 16)
    result_bytes = 0
    is_leader_replaced = False
    for _ in range(MAX_QUOTA_JOB_COUNT):
        if result_bytes > FAILOVER_RESULT_BYTES and not is_leader_replaced:
            is_leader_replaced = True
            replace_leader(testbed, "kill_below_quota")
        calls = load.run_jobs(tenant, "element_product", 1, has_several_parts=True)
        if any(call["code"] == "LIMIT_EXCEEDED" for call in calls):
            break
        result_bytes += max(call.get("result_bytes", 0) for call in calls)
    load.run_step("delete_jobs", tenant=tenant)
    begin = time.monotonic()
    load.run_jobs(tenant, "element_product", 2)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)


def replace_leader_across_checkpoints(testbed: Testbed) -> None:
    """Replaces the leader while job records are in log segments, checkpointed, and removed."""
    cluster, load, tenant = testbed.cluster, testbed.load, "checkpointed"
    begin = time.monotonic()
    leader = cluster.find_leader("coordinator")
    with cluster.pause_nodes(WORKERS):
        load.start_submissions(tenant, "element_product", 20).result(STEP_TIMEOUT_S)
        time.sleep(CHECKPOINT_DURATION_S)
        load.start_submissions(tenant, "element_product", 20).result(STEP_TIMEOUT_S)
        testbed.record_fault("kill_before_checkpoint", leader)
        cluster.restart_nodes([leader])
        load.run_step("read_open_jobs", tenant=tenant)
        # The new leader checkpoints the segments of its predecessor.
        time.sleep(CHECKPOINT_DURATION_S)
        testbed.record_fault("kill_after_checkpoint", "coordinator")
        cluster.restart_nodes(list_nodes("coordinator"))
        load.run_step("read_open_jobs", tenant=tenant)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)
    load.run_step("delete_jobs", tenant=tenant)
    time.sleep(ARCHIVAL_DURATION_S + CHECKPOINT_DURATION_S)
    replace_leader(testbed, "kill_after_removal")
    load.run_step("read_jobs", tenant=tenant)


def exhaust_input_quota(testbed: Testbed) -> None:
    """Replaces the leader while unfinished jobs fill the quota and further ones are retried."""
    cluster, load, tenant = testbed.cluster, testbed.load, "throttled"
    leader = cluster.find_leader("coordinator")
    with cluster.pause_nodes(WORKERS):
        begin = time.monotonic()
        load.start_submissions(tenant, "element_product", 2).result(STEP_TIMEOUT_S)
        submissions = load.start_submissions(tenant, "element_product", 64)
        wait_until(lambda: load.run_step("get_overloaded_count", tenant=tenant), "a refusal")
        time.sleep(1)
        testbed.record_fault("kill_at_input_quota", leader)
        cluster.restart_nodes([leader])
        load.run_step("read_open_jobs", tenant=tenant)
        time.sleep(3)  # Several retry hints.
        cluster.log.append_event("no_workers", begin=begin, tenant=tenant)
    submissions.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)


def interrupt_burst(testbed: Testbed) -> None:
    """Fills a tenant's queue in a gateway, and kills the leader and each gateway as it drains."""
    cluster, load, tenant = testbed.cluster, testbed.load, "dominant"
    leader = cluster.find_leader("coordinator")
    begin = time.monotonic()
    load.run_jobs(tenant, "element_product", 1)
    testbed.record_fault("pause_quorum", "store")
    with cluster.pause_nodes(STORES[1:]):
        burst = load.start_step(
            "submit_burst", tenant=tenant, circuit="element_product", job_count=BURST_JOB_COUNT
        )
        time.sleep(3)
    for name in [leader, *list_nodes("gateway")]:
        time.sleep(0.5)
        testbed.record_fault("kill_during_burst", name)
        cluster.restart_nodes([name])
    burst.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)
    overloaded_count = load.run_step("get_overloaded_count", tenant=tenant)
    cluster.log.append_event("burst", overloaded_count=overloaded_count)


def get_peak_key_bytes(cluster: Cluster, name: str) -> int:
    return int(next(r["peak_key_bytes"] for r in cluster.get_node_reports() if r["name"] == name))


def fill_budget_with_expansions(testbed: Testbed) -> None:
    """Uses a budget so large that uncharged expansions would exceed the resident set's limit."""
    if not testbed.searches_memory:
        return
    cluster, load = testbed.cluster, testbed.load
    target, *others = WORKERS
    peaks = []
    with load.reduce_traffic("none"), drain_workers(cluster, others):
        testbed.record_fault("change_key_budget", target)
        cluster.set_key_budget(target, LARGE_KEY_BUDGET_BYTES)
        for tenant in EXPANDING_TENANTS:
            begin = time.monotonic()
            for _ in range(EXPANSION_JOB_COUNT):
                load.run_jobs(tenant, "deep_network", 1)
                peaks.append(get_peak_key_bytes(cluster, target))
            cluster.log.append_event("required_success", begin=begin, tenant=tenant)
    cluster.set_key_budget(target, KEY_BUDGET_BYTES)
    if peaks[EXPANSION_JOB_COUNT - 1] < 1.5 * peaks[0]:
        raise RuntimeError(f"the peak key bytes of {target} show no expansions: {peaks}")


def kill_cluster(testbed: Testbed) -> None:
    testbed.record_fault("kill_cluster", "all")
    testbed.cluster.restart_nodes(list_nodes())


def search_secrets(testbed: Testbed) -> None:
    """Searches every node's disk, log and memory, etcd's included."""
    cluster = testbed.cluster
    locations = {str(cluster.log_directory): "logs", str(cluster.directory): "configuration"}
    for name in list_nodes():
        locations[str(cluster.disks[name].path)] = f"disk of {name}"
        for process_id in cluster.network.list_process_ids(name) if testbed.searches_memory else []:
            locations[f"pid:{process_id}"] = f"memory of {name}"
    for report in testbed.load.search_secrets(list(locations)):
        report["location"] = locations[report["location"]]
        cluster.log.append_event("secret_search", **report)


def regenerate_and_search(testbed: Testbed) -> None:
    """Searches right after an upload, before the servers' buffers are reused."""
    renew_substituted_keys(testbed)
    search_secrets(testbed)


CASES: dict[str, Callable[[Testbed], None]] = {
    case.__name__: case
    for case in (
        exceed_key_budgets,
        regenerate_and_search,
        substitute_resident_keys,
        substitute_stored_keys,
        interrupt_regenerations,
        race_collection,
        lose_store_quorum,
        kill_cluster,
        interrupt_prefetch,
        run_light_traffic,
        start_early_without_store_quorum,
        exhaust_result_quota,
        roll_back_merged_tombstones,
        replace_leader_across_checkpoints,
        exhaust_input_quota,
        interrupt_burst,
        fill_budget_with_expansions,
    )
}
