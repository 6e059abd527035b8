"""Runs the clusters of a profile in parallel and checks their histories."""

import subprocess
from pathlib import Path

from fault_check.cases import LONG_CASES, RESTART_CASES, SHARDED_CASES, SHORT_CASES
from fault_check.cluster import FURTHER_METADATA_NODES, SECOND_STORE_GROUP, SHARD_INDEXES_BY_NODE
from fault_check.report import check_runs
from fault_check.single_cluster import Profile, build_command

SPARE_CASE_NAMES = ["replace_store_by_spare", "replace_metadata_by_spare"]
# These cases hold on any topology.
GENERAL_CASE_NAMES = ["interrupt_regenerations", "race_collection", "kill_cluster"]
FIVE_NODE_CASE_NAMES = [*GENERAL_CASE_NAMES, *RESTART_CASES, "break_metadata_disks"]


def make_loaded_profile(case_names: list[str], job_count: int, fault_count: int) -> Profile:
    further_nodes = []
    if SHARDED_CASES.keys() & case_names:
        further_nodes += [*SHARD_INDEXES_BY_NODE, *SECOND_STORE_GROUP]
    if RESTART_CASES.keys() & case_names:
        further_nodes += FURTHER_METADATA_NODES
    return Profile(
        job_count=job_count,
        random_fault_count=fault_count,
        light_fault_count=fault_count * 3 // 10,
        jobs_per_second=160,
        progress_job_count=250,
        case_names=case_names,
        further_nodes=further_nodes,
    )


def list_full_profiles() -> list[Profile]:
    """Four clusters run every short case and divide the long ones. A fifth has shards,
    and a sixth five metadata nodes."""
    case_lists = [
        [*SHORT_CASES, *list(LONG_CASES)[index::4], SPARE_CASE_NAMES[index % 2]]
        for index in range(4)
    ]
    case_lists[-1][-1] = "interrupt_backup"
    case_lists.append([*GENERAL_CASE_NAMES, *SHARDED_CASES, "interrupt_backup", "shrink_cluster"])
    case_lists.append(FIVE_NODE_CASE_NAMES)
    return [make_loaded_profile(names, 25_000, 50) for names in case_lists]


def list_divided_profiles() -> list[Profile]:
    """Nine parts for separate machines. Six divide the cases, two have shards, and the last has
    five metadata nodes."""
    case_lists = [[*SHORT_CASES, *LONG_CASES][index::6] for index in range(6)]
    for index, name in enumerate([*SPARE_CASE_NAMES, "interrupt_backup"], start=3):
        case_lists[index].append(name)
    case_lists.append([*SHARDED_CASES, "interrupt_backup", "shrink_cluster"])
    case_lists.append([*GENERAL_CASE_NAMES, *SHARDED_CASES])
    case_lists.append(FIVE_NODE_CASE_NAMES)
    return [
        make_loaded_profile(names, 12_500, 14 if index < 6 else 42)
        for index, names in enumerate(case_lists)
    ]


PROFILES = {
    "short": [Profile(random_fault_count=8, case_names=list(SHORT_CASES))],
    "full": list_full_profiles(),
    "divided": list_divided_profiles(),
}


def run_profile(
    profiles_by_seed: dict[int, Profile], programs: Path, output_directory: Path
) -> set[str]:
    """Returns the violated promises."""
    directories = [output_directory / f"seed-{seed}" for seed in profiles_by_seed]
    processes = []
    for directory, (seed, profile) in zip(directories, profiles_by_seed.items(), strict=True):
        directory.mkdir(parents=True)
        command = build_command(profile, programs, directory, seed)
        processes.append(subprocess.Popen(command, cwd=Path(__file__).parents[1]))
    for process in processes:
        process.wait()
    is_sanitized = any(profile.is_sanitized for profile in profiles_by_seed.values())
    return check_runs(directories, is_sanitized=is_sanitized)
