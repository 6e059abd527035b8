"""Key regenerations that faults interrupt."""

import time
from functools import partial

from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.testbed import WORKERS, Testbed, repeat_until_effective

IN_FLIGHT_JOB_COUNT = 300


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
