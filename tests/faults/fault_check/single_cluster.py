"""The faults of one cluster. This module runs as the first process of private namespaces."""

import json
import os
import random
import sys
import traceback
from dataclasses import asdict, dataclass, field
from pathlib import Path

from fault_check.administration import Administration
from fault_check.cases import CASES, FINAL_CASES
from fault_check.cases.backups import restore_backup
from fault_check.cases.keys import search_secrets
from fault_check.cases.shards import move_tenants
from fault_check.cluster import Cluster
from fault_check.commands import CommandRunner
from fault_check.events import INJECTOR_LOG_NAME, EventLog
from fault_check.load_client import LoadClient
from fault_check.network import ISOLATION_COMMAND
from fault_check.random_faults import FaultSchedule
from fault_check.testbed import LIGHT_PROGRESS_JOB_COUNT, PROBE_JOB_COUNT, Testbed

MISMATCHES = ["step", "tenant", "generation"]


@dataclass(frozen=True)
class Profile:
    """One cluster. The counts are minimums, and directed cases add to the random faults."""

    job_count: int = 0
    random_fault_count: int = 0
    # Further random faults, under the light traffic alone.
    light_fault_count: int = 0
    jobs_per_second: int = 60
    # The accepted jobs between two faults.
    progress_job_count: int = 40
    case_names: list[str] = field(default_factory=list)
    # The coordinators of further shards, the stores of a second group, or two more metadata nodes.
    further_nodes: list[str] = field(default_factory=list)
    is_sanitized: bool = False


def build_command(profile: Profile, programs: Path, output_directory: Path, seed: int) -> list[str]:
    arguments = [json.dumps(asdict(profile)), str(programs), str(output_directory), str(seed)]
    return [*ISOLATION_COMMAND, sys.executable, "-m", __name__, *arguments]


def run_cases(names: list[str], profile: Profile, testbed: Testbed) -> None:
    for name in names:
        testbed.cluster.log.append_event("case", name=name)
        CASES[name](testbed)
        testbed.cluster.wait_until_serving()
        testbed.load.wait_for_progress(profile.progress_job_count)


def inject_faults(profile: Profile, testbed: Testbed, generator: random.Random) -> None:
    cluster, load = testbed.cluster, testbed.load
    load.wait_for_progress(profile.progress_job_count)
    # Later cases need archived jobs of these tenants.
    load.run_jobs("probe", "risk_score", PROBE_JOB_COUNT)
    load.run_jobs("retained", "element_product", PROBE_JOB_COUNT)
    run_cases([name for name in profile.case_names if name not in FINAL_CASES], profile, testbed)
    cluster.log.append_event("case", name="random_faults")
    schedule = FaultSchedule(cluster, generator)
    with testbed.administration.run_lifecycles(), move_tenants(testbed):
        while (
            schedule.fault_count < profile.random_fault_count
            or load.get_accepted_count() < profile.job_count
        ):
            schedule.run_round()
            load.wait_for_progress(profile.progress_job_count)
    final_fault_count = schedule.fault_count + profile.light_fault_count
    with load.reduce_traffic("light"):
        while schedule.fault_count < final_fault_count:
            schedule.run_round()
            load.wait_for_progress(LIGHT_PROGRESS_JOB_COUNT)
    run_cases([name for name in profile.case_names if name in FINAL_CASES], profile, testbed)


def run_cluster(profile: Profile, programs: Path, output_directory: Path, seed: int) -> None:
    log = EventLog(output_directory / INJECTOR_LOG_NAME)
    generator = random.Random(seed)
    try:
        cluster = Cluster(programs, output_directory, log, profile.further_nodes)
        load = LoadClient(
            programs, cluster.directory, output_directory, seed, profile.jobs_per_second
        )
        commands = CommandRunner(programs, cluster.directory, output_directory)
        administration = Administration(commands, output_directory, seed)
        # Consecutive seeds cover all mismatches.
        mismatch = MISMATCHES[seed % len(MISMATCHES)]
        testbed = Testbed(
            cluster,
            load,
            administration,
            random.Random(seed),
            mismatch,
            searches_memory=not profile.is_sanitized,
        )
        inject_faults(profile, testbed, generator)
        log.append_event("audit")
        administration.audit_cluster(load.audit_jobs)
        cluster.wait_until_serving()
        search_secrets(testbed)
        restore_backup(testbed)
        load.close()
        log.append_event("completion")
    except Exception:
        log.append_event("abort", reason=traceback.format_exc())


if __name__ == "__main__":
    profile_json, programs_path, output_path, seed_text = sys.argv[1:]
    run_cluster(
        Profile(**json.loads(profile_json)), Path(programs_path), Path(output_path), int(seed_text)
    )
    # The end of this process ends all others in its namespace, and any thread that waits for one.
    os._exit(0)
