"""Faults with an exact timing or target, in the order in which they run."""

from collections.abc import Callable

from fault_check.cases import (
    backups,
    bit_flips,
    durability,
    exhaustion,
    generations,
    keys,
    limits,
    metadata_disks,
    outages,
    partitions,
    resizing,
    restarts,
    shards,
)
from fault_check.testbed import Testbed

Case = Callable[[Testbed], None]


def index_by_name(*cases: Case) -> dict[str, Case]:
    return {case.__name__: case for case in cases}


# The short profile runs these.
SHORT_CASES = index_by_name(
    limits.exceed_key_budgets,
    keys.regenerate_and_search,
    keys.substitute_resident_keys,
    keys.substitute_stored_keys,
    generations.interrupt_regenerations,
    durability.race_collection,
    durability.lose_store_quorum,
    durability.kill_cluster,
    generations.interrupt_prefetch,
    durability.run_light_traffic,
    durability.submit_without_store_quorum,
    limits.exhaust_result_quota,
    durability.roll_back_merged_tombstones,
    durability.replace_leader_across_checkpoints,
    limits.exhaust_input_quota,
    limits.exhaust_published_outputs,
    limits.interrupt_burst,
    limits.fill_budget_with_expansions,
    partitions.partition_leader_from_roles,
    partitions.misdirect_stores_to_survivor,
    partitions.upload_small_keys_slowly,
    bit_flips.flip_cached_inputs,
    bit_flips.flip_metadata_before_restart,
    exhaustion.fill_store_group,
)
# A profile assigns these to its clusters in turn. The order balances their durations on four.
LONG_CASES = index_by_name(
    outages.lose_one_node_of_each_role,
    outages.drain_during_long_outage,
    partitions.partition_followers_from_roles,
    partitions.limit_bandwidth_of_each_role,
    exhaustion.exhaust_descriptors,
    exhaustion.fill_one_disk_of_each_role,
    outages.partition_all_stores,
    outages.partition_all_coordinators,
    bit_flips.flip_resident_key,
    bit_flips.flip_worker_constants,
    partitions.upload_large_keys_slowly,
    bit_flips.flip_metadata_of_each_member,
    bit_flips.flip_stored_result,
    bit_flips.remove_segments,
    partitions.misdirect_each_role,
    partitions.partition_leader_in_part,
    partitions.misdirect_metadata_to_old_disk,
    exhaustion.fill_metadata_disks,
    outages.advance_coordinator_clocks,
    outages.restart_nodes_in_turn,
    metadata_disks.break_metadata_disks,
    metadata_disks.drop_large_metadata_packets,
)
# These need three shards and two store groups.
SHARDED_CASES = index_by_name(shards.interrupt_moves, shards.lose_one_store_of_each_group)
# These run on a cluster with five metadata nodes, which the last two need.
RESTART_CASES = index_by_name(
    restarts.restart_store_beside_lost_peer,
    restarts.restart_store_beside_excluded_peer,
    restarts.restart_metadata_beside_lost_peer,
    restarts.lose_power_and_one_machine,
)
# These run after the random faults, because they change which nodes or directories hold the data.
FINAL_CASES = index_by_name(
    durability.replace_store_by_spare,
    durability.replace_metadata_by_spare,
    backups.interrupt_backup,
    # It needs the nodes of SHARDED_CASES.
    resizing.shrink_cluster,
)
CASES = SHORT_CASES | LONG_CASES | SHARDED_CASES | RESTART_CASES | FINAL_CASES
