"""Runs the clusters of a profile in parallel and checks their histories."""

import subprocess
from pathlib import Path

from fault_check.report import check_runs
from fault_check.single_cluster import Profile, build_command

PROFILES = {
    "short": Profile(random_fault_count=8),
    "full": Profile(
        cluster_count=4,
        job_count=25_000,
        random_fault_count=50,
        light_fault_count=15,
        jobs_per_second=160,
        progress_job_count=250,
    ),
}


def run_profile(profile: Profile, programs: Path, output_directory: Path, seed: int) -> set[str]:
    """Returns the violated promises. The clusters have the seeds `seed`, `seed` + 1 and so on."""
    seeds = range(seed, seed + profile.cluster_count)
    directories = [output_directory / f"seed-{cluster_seed}" for cluster_seed in seeds]
    processes = []
    for cluster_seed, directory in zip(seeds, directories, strict=True):
        directory.mkdir(parents=True)
        command = build_command(profile, programs, directory, cluster_seed)
        processes.append(subprocess.Popen(command, cwd=Path(__file__).parents[1]))
    for process in processes:
        process.wait()
    return check_runs(directories, is_sanitized=profile.is_sanitized)
