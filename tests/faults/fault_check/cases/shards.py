"""Tenant moves between shards, and faults in two store groups."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

from fault_check.cluster import SECOND_STORE_GROUP
from fault_check.commands import repeat_in_background
from fault_check.load_client import STEP_TIMEOUT_S
from fault_check.testbed import BACKGROUND_TENANTS, STORES, WORKERS, Testbed

MOVE_INTERVAL_S = 3
# About the duration of a move.
MAX_KILL_DELAY_S = 0.25


def move_tenant(testbed: Testbed, tenant: str, shard_index: int) -> None:
    commands = testbed.administration.commands
    commands.run_command("tenant move", tenant, "--shard", shard_index, *commands.cluster_option)


def move_tenants(testbed: Testbed) -> contextlib.AbstractContextManager[None]:
    """Moves the background's tenants at random during the block, if there are several shards."""
    shard_count = testbed.cluster.get_shard_count()
    if shard_count == 1:
        return contextlib.nullcontext()
    generator = random.Random(testbed.generator.getrandbits(64))

    def move_random_tenant() -> None:
        tenant = generator.choice([*BACKGROUND_TENANTS, "merging-0", "merging-1"])
        move_tenant(testbed, tenant, generator.randrange(shard_count))
        time.sleep(generator.uniform(0, MOVE_INTERVAL_S))

    return repeat_in_background(move_random_tenant)


def interrupt_moves(testbed: Testbed) -> None:
    """Kills the source's leader, the target's or both, while a tenant with open jobs moves."""
    cluster, load, tenant = testbed.cluster, testbed.load, "draining"
    move_tenant(testbed, tenant, 1)
    for target, killed_shards in ((2, [1]), (1, [1]), (0, [0]), (2, [0]), (1, [1, 2])):
        leaders = [cluster.find_leader("coordinator", index) for index in killed_shards]
        with testbed.record_window("required_success", tenant=tenant):
            with ThreadPoolExecutor() as executor, cluster.pause_nodes(WORKERS):
                load.start_submissions(tenant, "risk_score", 20).result(STEP_TIMEOUT_S)
                submissions = load.start_submissions(tenant, "risk_score", 100)
                move = executor.submit(move_tenant, testbed, tenant, target)
                time.sleep(testbed.generator.uniform(0, MAX_KILL_DELAY_S))
                testbed.record_fault("kill_during_move", leaders[0], target=target)
                cluster.restart_nodes(leaders)
            move.result()
            submissions.result(STEP_TIMEOUT_S)
            load.run_step("wait_for_jobs", tenant=tenant)
        testbed.wait_for_recovery()


def lose_one_store_of_each_group(testbed: Testbed) -> None:
    cluster = testbed.cluster
    names = [testbed.generator.choice(group) for group in (STORES, SECOND_STORE_GROUP)]
    for name in names:
        testbed.record_fault("empty_disk", name)
    with cluster.kill_nodes(names):
        for name in names:
            cluster.disks[name].delete_files()
        testbed.probe_service("one store of each group is lost")
