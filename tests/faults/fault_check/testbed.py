"""What the directed cases share. They only record events, and promises.py judges those."""

import contextlib
import random
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from fault_check.administration import Administration
from fault_check.cluster import Cluster, list_nodes
from fault_check.events import RECOVERY_TIMEOUT_S, SERVICE_TIMEOUT_S, Event, wait_until
from fault_check.load_client import LoadClient

WORKERS = list_nodes("worker")
STORES = list_nodes("store")
MAX_ATTEMPT_COUNT = 10
LIGHT_PROGRESS_JOB_COUNT = 20
# Exceeds the 6 s after which a log segment is checkpointed.
CHECKPOINT_DURATION_S = 8
ARCHIVAL_DURATION_S = 5
PROBE_JOB_COUNT = 12
BACKGROUND_TENANTS = [f"tenant-{index}" for index in range(8)] + ["auto-0", "auto-1", "sharing"]


@dataclass(frozen=True)
class Testbed:
    cluster: Cluster
    load: LoadClient
    administration: Administration
    # Chooses the targets of directed cases. The random faults have a generator of their own.
    generator: random.Random
    # What is wrong with substituted keys: "step", "tenant" or "generation".
    mismatch: str
    searches_memory: bool

    def record_fault(self, kind: str, node: str, **fields: object) -> None:
        self.cluster.log.append_event("fault", kind=kind, node=node, **fields)

    @contextlib.contextmanager
    def record_window(self, operation: str, **fields: object) -> Iterator[None]:
        """Records an event whose `begin` and `end` are those of the block."""
        begin = time.monotonic()
        yield
        self.cluster.log.append_event(operation, begin=begin, **fields)

    def expect_condition(
        self,
        condition: Callable[[], object],
        description: str,
        timeout_s: float = RECOVERY_TIMEOUT_S,
    ) -> None:
        """Like wait_until, but a timeout is recorded as a violation and the run continues."""
        begin = time.monotonic()
        is_met = False
        with contextlib.suppress(TimeoutError):
            wait_until(condition, description, timeout_s)
            is_met = True
        self.cluster.log.append_event(
            "expectation", begin=begin, description=description, is_met=is_met
        )

    def expect_unready_node(self, name: str, cause: str, detail: str = "") -> None:
        """The node's report must contain `detail`."""
        self.expect_condition(
            lambda: any(
                node == name and detail in reason
                for node, reason in self.cluster.list_unready_nodes().items()
            ),
            f"{name} to report that it does not serve, since {cause}",
            SERVICE_TIMEOUT_S,
        )

    def probe_service(self, situation: str, new_job_count: int = PROBE_JOB_COUNT) -> None:
        """Runs new jobs and reads archived ones. With new jobs, the background's must end too."""
        steps: list[Event] = [{"step": "reread_outcomes", "tenant": "probe"}]
        if new_job_count > 0:
            steps += [{"step": "wait_for_jobs", "tenant": name} for name in BACKGROUND_TENANTS]
        begin = time.monotonic()
        deadline = begin + SERVICE_TIMEOUT_S
        is_complete = False
        with contextlib.suppress(TimeoutError):
            self.load.start_submissions("probe", "risk_score", new_job_count).result(
                SERVICE_TIMEOUT_S
            )
            for future in [self.load.start_step(**step) for step in steps]:
                future.result(max(0, deadline - time.monotonic()))
            is_complete = True
        self.cluster.log.append_event(
            "service_probe",
            begin=begin,
            tenant="probe",
            situation=situation,
            is_complete=is_complete,
        )
        if new_job_count > 0:
            self.cluster.log.append_event("no_failures", begin=begin, situation=situation)

    def wait_for_recovery(self) -> None:
        """Separates two faults of one case."""
        self.cluster.wait_until_serving()
        self.load.wait_for_progress(LIGHT_PROGRESS_JOB_COUNT)


def replace_leader(testbed: Testbed, kind: str) -> None:
    leader = testbed.cluster.find_leader("coordinator")
    testbed.record_fault(kind, leader)
    testbed.cluster.restart_nodes([leader])


def repeat_until_effective(attempt: partial[bool]) -> None:
    """Repeats a case whose fault missed its target. The histories of all attempts are checked."""
    if not any(attempt() for _ in range(MAX_ATTEMPT_COUNT)):
        raise RuntimeError(f"{attempt.func.__name__} missed its target {MAX_ATTEMPT_COUNT} times")


@contextlib.contextmanager
def drain_workers(cluster: Cluster, names: list[str]) -> Iterator[None]:
    for name in names:
        cluster.run_operator_command("drain", name)
    yield
    for name in names:
        cluster.run_operator_command("undrain", name)


def list_replaceable_stores(cluster: Cluster) -> list[str]:
    """Returns the stores whose disk may be lost within the assumptions."""
    return [name for name in STORES if name in cluster.nodes_with_bad_disks] or STORES
