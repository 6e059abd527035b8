"""Rounds of up to three concurrent faults, drawn from a seed.

The faults stay within the documented assumptions: at most one disk of the stores and one of
the metadata nodes is old, empty or damaged at a time.
"""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from fault_check.cluster import NODE_COUNTS, SHARD_INDEXES_BY_NODE, Cluster, get_role
from fault_check.network import CLIENT

CLOCK_SKEWS_S = (-600, -45, 45, 600, 7200)


@dataclass(frozen=True)
class Fault:
    """One fault on one node, with a generator of its own so that concurrency changes no draw."""

    cluster: Cluster
    node: str
    duration_s: float
    generator: random.Random


def kill_node(fault: Fault) -> None:
    with fault.cluster.kill_nodes([fault.node]):
        time.sleep(fault.duration_s)


def kill_role(fault: Fault) -> None:
    with fault.cluster.kill_nodes(fault.cluster.select_nodes(get_role(fault.node))):
        time.sleep(fault.duration_s / 4)


def pause_node(fault: Fault) -> None:
    with fault.cluster.pause_nodes([fault.node]):
        time.sleep(fault.duration_s)


def draw_sides(fault: Fault) -> tuple[list[str], list[str]]:
    """Separates the node from all others or from half of them, or splits the cluster in two."""
    others = [name for name in [*fault.cluster.node_names, CLIENT] if name != fault.node]
    fault.generator.shuffle(others)
    half = len(others) // 2
    return fault.generator.choice(
        [
            ([fault.node], others),
            ([fault.node], others[:half]),
            ([fault.node, *others[:half]], others[half:]),
        ]
    )


def partition_both_ways(fault: Fault) -> None:
    with fault.cluster.network.partition_nodes(*draw_sides(fault)):
        time.sleep(fault.duration_s)


def partition_one_way(fault: Fault) -> None:
    sources, destinations = fault.generator.sample(draw_sides(fault), 2)
    with fault.cluster.network.drop_packets(sources, destinations):
        time.sleep(fault.duration_s)


def misdirect_address(fault: Fault) -> None:
    """Restarts the node meanwhile, so that its peers connect again."""
    cluster = fault.cluster
    others = [name for name in cluster.select_nodes(get_role(fault.node)) if name != fault.node]
    with cluster.network.misdirect_address(fault.node, fault.generator.choice(others)):
        cluster.restart_nodes([fault.node])
        time.sleep(fault.duration_s)


def limit_bandwidth(fault: Fault) -> None:
    with fault.cluster.network.limit_bandwidth(fault.node, fault.generator.choice((1, 3, 20))):
        time.sleep(fault.duration_s)


def skew_clock(fault: Fault) -> None:
    """Restarts the node with a skewed clock. A skewed coordinator is made the leader."""
    cluster = fault.cluster
    is_coordinator = get_role(fault.node) == "coordinator"
    rivals = [
        name
        for name in cluster.select_nodes("coordinator")
        if is_coordinator
        and name != fault.node
        and SHARD_INDEXES_BY_NODE.get(name) == SHARD_INDEXES_BY_NODE.get(fault.node)
    ]
    cluster.kill_node(fault.node)
    cluster.start_node(fault.node, fault.generator.choice(CLOCK_SKEWS_S))
    with cluster.kill_nodes(rivals):
        time.sleep(fault.duration_s + 2)
    cluster.restart_nodes([fault.node])


def roll_back_disk(fault: Fault) -> None:
    disk = fault.cluster.disks[fault.node]
    with fault.cluster.pause_nodes([fault.node]):
        disk.save_snapshot()
    time.sleep(fault.duration_s + 1)
    with fault.cluster.kill_nodes([fault.node]):
        disk.restore_snapshot()


def empty_disk(fault: Fault) -> None:
    with fault.cluster.kill_nodes([fault.node]):
        fault.cluster.disks[fault.node].delete_files()
        fault.cluster.nodes_with_bad_disks.discard(fault.node)


def fill_disk(fault: Fault) -> None:
    with fault.cluster.fill_disks([fault.node]):
        time.sleep(fault.duration_s)


def flip_disk_bits(fault: Fault) -> None:
    """A store counts as damaged until it is emptied. A metadata node is repaired by a restart."""
    cluster = fault.cluster
    cluster.nodes_with_bad_disks.add(fault.node)
    with cluster.pause_nodes([fault.node]):
        file_names = cluster.disks[fault.node].flip_bits(fault.generator)
    cluster.log.append_event("corrupted_files", node=fault.node, file_names=file_names)
    time.sleep(fault.duration_s)
    if get_role(fault.node) == "metadata":
        with cluster.kill_nodes([fault.node]):
            cluster.nodes_with_bad_disks.discard(fault.node)


def corrupt_disk(fault: Fault) -> None:
    cluster = fault.cluster
    with cluster.kill_nodes([fault.node]):
        file_names = cluster.disks[fault.node].corrupt_files(fault.generator)
        cluster.log.append_event("corrupted_files", node=fault.node, file_names=file_names)
        if get_role(fault.node) == "store":
            cluster.nodes_with_bad_disks.add(fault.node)


Injector = Callable[[Fault], None]

PROCESS_INJECTORS: list[Injector] = [
    *(kill_node, kill_role, pause_node),
    *(partition_both_ways, partition_one_way, skew_clock),
    *(misdirect_address, limit_bandwidth),
]
DESTRUCTIVE_INJECTORS: list[Injector] = [roll_back_disk, empty_disk, corrupt_disk, flip_disk_bits]
INJECTORS_BY_ROLE: dict[str, list[Injector]] = {
    "metadata": [*PROCESS_INJECTORS, *DESTRUCTIVE_INJECTORS, fill_disk],
    "store": [*PROCESS_INJECTORS, *DESTRUCTIVE_INJECTORS, fill_disk],
    "coordinator": PROCESS_INJECTORS,
    "gateway": PROCESS_INJECTORS,
    "worker": [*PROCESS_INJECTORS, fill_disk],
}


class FaultSchedule:
    """Draws without replacement, so every pair of role and fault occurs before one repeats."""

    def __init__(self, cluster: Cluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._generator = generator
        self._remaining_pairs: list[tuple[str, Injector]] = []
        self.fault_count = 0

    def _draw_round(self) -> dict[str, Injector]:
        if not self._remaining_pairs:
            self._remaining_pairs = [
                (role, injector) for role in NODE_COUNTS for injector in INJECTORS_BY_ROLE[role]
            ]
            self._generator.shuffle(self._remaining_pairs)
        injectors: dict[str, Injector] = {}
        size = self._generator.choice((1, 2, 3, 3))
        for role, injector in list(self._remaining_pairs):
            if role not in injectors and len(injectors) < size:
                injectors[role] = injector
                self._remaining_pairs.remove((role, injector))
        return injectors

    def _list_damaged_stores(self) -> list[str]:
        return sorted(self._cluster.nodes_with_bad_disks & set(self._cluster.select_nodes("store")))

    def _draw_fault(self, role: str, injector: Injector) -> Fault:
        generator = random.Random(self._generator.getrandbits(64))
        node = generator.choice(self._cluster.select_nodes(role))
        if role in ("coordinator", "metadata") and generator.random() < 0.6:
            node = self._cluster.find_leader(role, SHARD_INDEXES_BY_NODE.get(node, 0))
        if role == "store" and injector in DESTRUCTIVE_INJECTORS:
            # Corruption can stay undetected, so that disk counts as damaged until it is emptied.
            node = next(iter(self._list_damaged_stores()), node)
        return Fault(self._cluster, node, generator.uniform(0.2, 4), generator)

    def _inject_fault(self, injector: Injector, fault: Fault) -> None:
        self._cluster.log.append_event(
            "fault", kind=injector.__name__, node=fault.node, duration_s=fault.duration_s
        )
        injector(fault)

    def run_round(self) -> None:
        """Returns once the faults are undone and every node serves again."""
        injectors = self._draw_round()
        faults = [self._draw_fault(role, injector) for role, injector in injectors.items()]
        with ThreadPoolExecutor(len(faults)) as executor:
            list(executor.map(self._inject_fault, injectors.values(), faults))
        self.fault_count += len(faults)
        self._cluster.wait_until_serving()
