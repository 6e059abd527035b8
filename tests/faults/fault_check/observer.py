"""Records the load of a running cluster whose faults are injected by other means."""

import time
import traceback
from pathlib import Path

from fault_check.administration import Administration
from fault_check.commands import ANSWER_TIMEOUT_S, CommandRunner
from fault_check.events import wait_until
from fault_check.load_client import LoadClient


def observe_cluster(
    programs: Path,
    cluster_directory: Path,
    output_directory: Path,
    *,
    seed: int,
    jobs_per_second: int,
    duration_s: int,
) -> None:
    """The cluster must have no tenants, and be healthy until the load has started."""
    output_directory.mkdir(parents=True, exist_ok=True)
    commands = CommandRunner(programs, cluster_directory, output_directory)
    administration = Administration(commands, output_directory, seed)
    load = LoadClient(programs, cluster_directory, output_directory, seed, jobs_per_second)

    def is_serving() -> bool:
        code, status = commands.run_attempt("cluster status", cluster_directory)
        return code == "OK" and all(node["state"] == "serving" for node in status["nodes"])

    try:
        load.wait_for_progress(1)
        print("the load has started", flush=True)
        with administration.run_lifecycles():
            time.sleep(duration_s)
            print("the load ends; every node must serve again", flush=True)
        wait_until(is_serving, "every node to serve", ANSWER_TIMEOUT_S)
        administration.audit_cluster(load.audit_jobs)
    except Exception:
        commands.log.append_event("abort", reason=traceback.format_exc())
    load.close()
