"""A recorded run, indexed for the checks."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

from fault_check.events import (
    CLIENT_HISTORY_NAME,
    COMMAND_LOG_NAME,
    INJECTOR_LOG_NAME,
    Event,
    read_events,
)

OUTCOMES = ("succeeded", "failed", "cancelled")
# After one of these answers a request may or may not have taken effect.
INDEFINITE_CODES = ("UNAVAILABLE", "OVERLOADED", "DEADLINE_EXCEEDED", "DISK_FULL")


@dataclass
class Job:
    """All calls about one job identifier."""

    job_id: str
    tenant: str
    generation: int
    calls: list[Event] = field(default_factory=list)

    def __str__(self) -> str:
        return f"job {self.job_id} of {self.tenant}, generation {self.generation}"

    def list_calls(self, operation: str) -> list[Event]:
        return [call for call in self.calls if call["operation"] == operation]

    def get_first_begin(self, operation: str) -> float:
        return self._first_begins.get(operation, math.inf)

    @cached_property
    def _first_begins(self) -> dict[str, float]:
        calls = sorted(self.calls, key=lambda call: call["begin"], reverse=True)
        return {call["operation"]: call["begin"] for call in calls}

    @cached_property
    def records(self) -> list[Event]:
        """The answers that describe the job. There is one only if it was accepted."""
        return [call for call in self.calls if "state" in call]

    @cached_property
    def outcomes(self) -> list[Event]:
        return [call for call in self.records if call["state"] in OUTCOMES]

    @cached_property
    def results(self) -> list[Event]:
        """The attempts to fetch and decrypt the result."""
        return [call["result"] for call in self.records if "result" in call]

    @cached_property
    def deletion_begin(self) -> float:
        return self.get_first_begin("delete")

    @property
    def outcome_name(self) -> str:
        """Such as "succeeded" or "failed STALE_GENERATION"."""
        if not self.records:
            return "never accepted"
        if not self.outcomes:
            return "deleted unfinished" if self.deletion_begin < math.inf else "unfinished"
        outcome = self.outcomes[0]
        return f"failed {outcome['failure']}" if outcome["state"] == "failed" else outcome["state"]


def get_first_end(calls: list[Event]) -> float:
    return min((call["end"] for call in calls), default=math.inf)


class History:
    def __init__(self, events: list[Event], *, has_injector_log: bool) -> None:
        # False if the faults were injected from outside.
        self.has_injector_log = has_injector_log
        # The calls after a restore, which returns to an older state.
        self.restored: History | None = None
        self._events: dict[str, list[Event]] = defaultdict(list)
        jobs: dict[str, Job] = {}
        for event in events:
            if job_id := event.get("job_id"):
                job = jobs.setdefault(job_id, Job(job_id, event["tenant"], event["generation"]))
                job.calls.append(event)
            else:
                self._events[event["operation"]].append(event)
        self.jobs = list(jobs.values())
        self.accepted_jobs = [job for job in self.jobs if job.records]
        self.jobs_by_tenant: dict[str, list[Job]] = defaultdict(list)
        for job in self.jobs:
            self.jobs_by_tenant[job.tenant].append(job)

    def list_events(self, operation: str) -> list[Event]:
        return self._events[operation]

    def list_jobs_submitted_during(self, window: Event) -> list[Job]:
        """Selects by the window's `begin` and `end` and, if it has one, by its `tenant`."""
        jobs = self.jobs_by_tenant[window["tenant"]] if "tenant" in window else self.jobs
        return [
            job for job in jobs if window["begin"] < job.get_first_begin("submit") < window["end"]
        ]

    def get_peak_bytes(self, operation: str) -> dict[int, int]:
        """Returns the largest `byte_count` of the workers' events, by key budget."""
        peaks: dict[int, int] = defaultdict(int)
        for event in self.list_events(operation):
            budget_bytes = event["key_budget_bytes"]
            peaks[budget_bytes] = max(peaks[budget_bytes], event["byte_count"])
        return peaks

    @cached_property
    def tenant_settings(self) -> dict[str, Event]:
        """A setting of zero stands for the default, which no run reaches."""
        return {event["tenant"]: event for event in self.list_events("create_tenant")}

    @cached_property
    def acknowledged_generations(self) -> list[Event]:
        return [event for event in self.list_events("generate_keys") if event["code"] == "OK"]

    @cached_property
    def retirement_times(self) -> dict[tuple[str, int], float]:
        """By tenant and generation: when a newer generation was first acknowledged."""
        times: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
        for event in self.acknowledged_generations:
            for generation in range(1, event["generation"]):
                key = (event["tenant"], generation)
                times[key] = min(times[key], event["end"])
        return times


def replace_tenant_ids(calls: list[Event]) -> None:
    """Gives each tenant the label that the check chose before its random identifier existed."""
    labels = {
        call["tenant_id"]: call["tenant"]
        for call in calls
        if call["operation"] in ("create_tenant", "identify_tenant")
    }
    for call in calls:
        if call["operation"] == "tenant_storage":
            call["tenant"] = labels.get(call["tenant"], call["tenant"])
        elif call["operation"] in ("audit_log", "audit_excerpt", "usage"):
            for entry in call.get("events", []) + call.get("tenants", []):
                entry["tenant_id"] = labels.get(entry["tenant_id"], entry["tenant_id"])


def read_history(directory: Path) -> History:
    injector_events = read_events(directory / INJECTOR_LOG_NAME)
    calls = read_events(directory / CLIENT_HISTORY_NAME) + read_events(directory / COMMAND_LOG_NAME)
    replace_tenant_ids(calls)
    restore_time = get_first_end([e for e in injector_events if e["operation"] == "empty_cluster"])
    earlier_calls = [call for call in calls if call["end"] < restore_time]
    history = History(earlier_calls + injector_events, has_injector_log=bool(injector_events))
    if restore_time < math.inf:
        later_calls = [call for call in calls if call["end"] >= restore_time]
        history.restored = History(later_calls, has_injector_log=False)
    return history
