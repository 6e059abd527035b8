"""A store group and a shard leave under load, while the command and the nodes crash."""

import contextlib
import fcntl
import subprocess
from collections.abc import Callable

from fault_check.cluster import SECOND_STORE_GROUP, SHARD_INDEXES_BY_NODE
from fault_check.testbed import Testbed, list_replaceable_stores, replace_leader

# Covers the steps of either command.
MAX_COMMAND_LIFETIME_S = 2


def decommission_nodes(
    testbed: Testbed, option: str, index: int, names: list[str], faults: list[Callable[[], None]]
) -> None:
    """Kills the command once after each of `faults`, and then lets it finish."""
    cluster = testbed.cluster
    arguments = [str(cluster.directory), option, str(index)]
    command = [str(cluster.programs / "keylease"), "cluster", "decommission", *arguments]
    # Its last step waits for this lock, so the nodes keep their files meanwhile.
    with (cluster.directory / "lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
        for inject_fault in faults:
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(testbed.generator.uniform(0, MAX_COMMAND_LIFETIME_S))
                inject_fault()
                process.kill()
    testbed.administration.commands.run_command("cluster decommission", *arguments)
    cluster.remove_nodes(names)
    testbed.probe_service(f"{option} {index} is decommissioned")


def decommission_store_group(testbed: Testbed) -> None:
    cluster = testbed.cluster
    bad_names = [name for name in SECOND_STORE_GROUP if name in cluster.nodes_with_bad_disks]
    source = testbed.generator.choice(bad_names or SECOND_STORE_GROUP)
    target = testbed.generator.choice(list_replaceable_stores(cluster))
    with cluster.kill_nodes([source]):
        cluster.disks[source].save_snapshot()
    testbed.wait_for_recovery()

    def roll_back_source() -> None:
        testbed.record_fault("old_disk", source)
        with cluster.kill_nodes([source]):
            cluster.disks[source].restore_snapshot()

    def empty_target() -> None:
        testbed.record_fault("empty_disk", target)
        with cluster.kill_nodes([target]):
            cluster.disks[target].delete_files()

    faults = [lambda: replace_leader(testbed, "kill_during_merge"), roll_back_source, empty_target]
    testbed.generator.shuffle(faults)
    decommission_nodes(testbed, "--store-group", 1, SECOND_STORE_GROUP, faults)


def decommission_shard(testbed: Testbed) -> None:
    """The shard then returns with empty disks, and no other node restarts."""
    cluster = testbed.cluster
    names = [name for name, index in SHARD_INDEXES_BY_NODE.items() if index == 1]

    def restart_shard() -> None:
        testbed.record_fault("kill_during_drain", names[0])
        cluster.restart_nodes(names)

    faults = [restart_shard, lambda: replace_leader(testbed, "kill_during_drain")]
    testbed.generator.shuffle(faults)
    decommission_nodes(testbed, "--shard", 1, names, faults)
    cluster.add_nodes(names)
    commands = testbed.administration.commands
    commands.run_command("tenant move", "probe", "--shard", 1, *commands.cluster_option)
    testbed.probe_service("shard 1 has returned")


def shrink_cluster(testbed: Testbed) -> None:
    decommission_store_group(testbed)
    testbed.wait_for_recovery()
    decommission_shard(testbed)
