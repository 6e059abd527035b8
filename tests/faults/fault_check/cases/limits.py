"""Demand beyond the workers' budgets, the tenants' quotas and the gateways' queues."""

import time

from fault_check.cluster import KEY_BUDGET_BYTES, Cluster, list_nodes
from fault_check.events import wait_until
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.testbed import STORES, WORKERS, Testbed, drain_workers, replace_leader

# Their results are several times the quota of `limited`.
MAX_QUOTA_JOB_COUNT = 100
# More than a change of coordinator may miscount, and less than the quota.
FAILOVER_RESULT_BYTES = 30 << 20
# They have about as many outputs as the circuit `published_sum` may publish.
PUBLISHED_JOB_COUNT = 48
# Far more than a gateway has in progress, so most of them wait in its queue.
BURST_JOB_COUNT = 5000
# Exceeds the 2 s of waiting after which a gateway refuses the tenant's further inputs.
QUEUE_DURATION_S = 3
# Each of EXPANDING_TENANTS has 100 MiB of seeded keys, and as many bytes of expansions.
LARGE_KEY_BUDGET_BYTES = 256 << 20
EXPANDING_TENANTS = ["oversized", "expanding-0", "expanding-1"]
# Four leases precede the first expansion, and each later operation expands one segment.
EXPANSION_JOB_COUNT = 20


def exceed_key_budgets(testbed: Testbed) -> None:
    """Adds jobs whose keys are several times a worker's budget to the background traffic."""
    for tenant in ("oversized", "oversized-hybrid"):
        with testbed.record_window("required_success", tenant=tenant):
            testbed.load.run_jobs(tenant, "deep_network", 4)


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


def exhaust_published_outputs(testbed: Testbed) -> None:
    """Replaces the leader amid submissions, below and above the limit. New keys must lift it."""
    load, tenant = testbed.load, "publishing"
    load.run_jobs(tenant, "published_sum", PUBLISHED_JOB_COUNT // 4)
    for _ in range(2):
        submissions = load.start_submissions(tenant, "published_sum", PUBLISHED_JOB_COUNT)
        replace_leader(testbed, "kill_during_publication")
        submissions.result(STEP_TIMEOUT_S)
    load.run_jobs(tenant, "published_sum", PUBLISHED_JOB_COUNT // 4)
    load.run_step("generate_keys", tenant=tenant, immediate=False)
    with testbed.record_window("required_success", tenant=tenant):
        load.run_jobs(tenant, "published_sum", 2)


def interrupt_burst(testbed: Testbed) -> None:
    """Fills a tenant's queue in a gateway, and kills the leader and each gateway as it drains."""
    cluster, load, tenant = testbed.cluster, testbed.load, "bursting"
    leader = cluster.find_leader("coordinator")
    begin = time.monotonic()
    load.run_jobs(tenant, "element_product", 1)
    load.run_step(
        "encrypt_burst", tenant=tenant, circuit="element_product", job_count=BURST_JOB_COUNT
    )
    testbed.record_fault("pause_quorum", "store")
    with cluster.pause_nodes(STORES[1:]):
        burst = load.start_step("submit_burst", tenant=tenant)
        time.sleep(QUEUE_DURATION_S)
        late_submissions = load.start_submissions(tenant, "element_product", 16)
        time.sleep(0.5)
    for name in [leader, *list_nodes("gateway")]:
        time.sleep(0.5)
        testbed.record_fault("kill_during_burst", name)
        cluster.restart_nodes([name])
    burst.result(STEP_TIMEOUT_S)
    late_submissions.result(STEP_TIMEOUT_S)
    load.run_step("wait_for_jobs", tenant=tenant)
    cluster.log.append_event("required_success", begin=begin, tenant=tenant)
    overloaded_count = load.run_step("get_overloaded_count", tenant=tenant)
    cluster.log.append_event("burst", overloaded_count=overloaded_count)
