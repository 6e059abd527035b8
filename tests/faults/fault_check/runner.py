"""Runs the clusters of a profile in parallel and checks their histories."""

import dataclasses
import subprocess
from pathlib import Path

from fault_check.cases import FINAL_CASES, LONG_CASES, SHORT_CASES
from fault_check.report import check_runs
from fault_check.single_cluster import Profile, build_command

PROFILES = {
    "short": Profile(random_fault_count=8, case_names=list(SHORT_CASES)),
    "full": Profile(
        cluster_count=4,
        job_count=25_000,
        random_fault_count=50,
        light_fault_count=15,
        jobs_per_second=160,
        progress_job_count=250,
        case_names=list(SHORT_CASES),
        divided_case_names=list(LONG_CASES),
        final_case_names=list(FINAL_CASES),
        shard_counts=[1, 3],
    ),
}


def run_profile(profile: Profile, programs: Path, output_directory: Path, seed: int) -> set[str]:
    """Returns the violated promises. The clusters have the seeds `seed`, `seed` + 1 and so on."""
    seeds = range(seed, seed + profile.cluster_count)
    directories = [output_directory / f"seed-{cluster_seed}" for cluster_seed in seeds]
    processes = []
    for index, directory in enumerate(directories):
        directory.mkdir(parents=True)
        case_names = profile.case_names + profile.divided_case_names[index :: profile.cluster_count]
        cluster_profile = dataclasses.replace(profile, case_names=case_names)
        command = build_command(cluster_profile, programs, directory, seeds[index])
        processes.append(subprocess.Popen(command, cwd=Path(__file__).parents[1]))
    for process in processes:
        process.wait()
    return check_runs(directories, is_sanitized=profile.is_sanitized)
