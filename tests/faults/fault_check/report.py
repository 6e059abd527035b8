"""Checks recorded runs and prints what they covered and violated."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from fault_check.administration_promises import list_audit_events
from fault_check.history import History, read_history
from fault_check.promises import CHECKS_BY_PROMISE, find_violations

MAX_PRINTED_VIOLATION_COUNT = 3
# These are measured on the servers' machine, by the fault injector.
HOST_PROMISES = ("P3", "P5")
RESTORE_PROMISE = "G11"


def format_counts(names: Iterable[str]) -> str:
    counts = Counter(names)
    details = ", ".join(f"{count} {name}" for name, count in counts.most_common())
    return f"{counts.total()} ({details})" if counts else "0"


def print_coverage(histories: list[History]) -> None:
    def collect_values(operation: str, field: str) -> list[str]:
        return [str(event[field]) for h in histories for event in h.list_events(operation)]

    def format_peaks(operation: str) -> str:
        peaks = sorted(item for h in histories for item in h.get_peak_bytes(operation).items())
        return ", ".join(f"{peak} (key budget {budget})" for budget, peak in dict(peaks).items())

    def format_longest(operation: str, field: str) -> str:
        events = [event for history in histories for event in history.list_events(operation)]
        if not events:
            return "0"
        longest = max(events, key=lambda event: event["end"] - event["begin"])
        return (
            f"{len(events)} (longest {longest['end'] - longest['begin']:.1f} s: {longest[field]})"
        )

    jobs = [job for history in histories for job in history.accepted_jobs]
    submissions = [c for h in histories for job in h.jobs for c in job.list_calls("submit")]
    results = [result for job in jobs for result in job.results]
    ratios = [result["error"] / result["bound"] for result in results if result["code"] == "OK"]
    lines = {
        "accepted jobs": format_counts(job.outcome_name for job in jobs),
        "jobs of several parts": sum(job.records[0].get("part_count", 1) > 1 for job in jobs),
        "merged jobs": sum(
            any("merged_job_count" in record for record in job.records) for job in jobs
        ),
        "jobs submitted again": sum(len(job.list_calls("submit")) > 1 for job in jobs),
        "deleted jobs": sum(bool(job.list_calls("delete")) for job in jobs),
        "submissions": format_counts(call["code"] for call in submissions),
        "with conflicting payloads": format_counts(
            call["code"] for call in submissions if "payload_index" in call
        ),
        "with upload tokens": format_counts(
            f"{call['upload_tokens']} {call['code']}"
            for call in submissions
            if "upload_tokens" in call
        ),
        "batches that missed their window": sum(
            not job.records and any(call["code"] == "DELETED" for call in job.list_calls("submit"))
            for history in histories
            for job in history.jobs
        ),
        "decryptions": format_counts(result["code"] for result in results),
        "largest error / bound": f"{max(ratios, default=0):.3f}",
        "key generations": format_counts(collect_values("generate_keys", "code")),
        "administrative commands": format_counts(collect_values("command", "code")),
        "tenant moves": collect_values("command", "name").count("tenant move"),
        "audit events": format_counts(e["action"] for h in histories for e in list_audit_events(h)),
        "jobs read after a restore": sum(
            len(history.restored.accepted_jobs) for history in histories if history.restored
        ),
        "faults": format_counts(collect_values("fault", "kind")),
        "service probes": format_longest("service_probe", "situation"),
        "awaited repairs and reports": format_longest("expectation", "description"),
        "peak key bytes of a worker": format_peaks("reported_key_bytes"),
        "peak resident set of a worker": format_peaks("worker_memory"),
        "refused attempts of bursts": sum(map(int, collect_values("burst", "overloaded_count"))),
        "bytes searched for secrets": sum(
            map(int, collect_values("secret_search", "searched_bytes"))
        ),
    }
    for name, value in lines.items():
        print(f"{name}: {value}")


def is_measured(promise: str, history: History) -> bool:
    """Whether `history` has the events in which a violation of `promise` could show."""
    if promise in HOST_PROMISES:
        return history.has_injector_log
    if promise == RESTORE_PROMISE:
        return history.restored is not None
    return bool(history.jobs)


def check_runs(directories: list[Path], *, is_sanitized: bool = False) -> set[str]:
    """Prints the report and returns the violated promises."""
    histories = [read_history(directory) for directory in directories]
    print_coverage(histories)
    violations: dict[str, list[str]] = {promise: [] for promise in CHECKS_BY_PROMISE}
    for directory, history in zip(directories, histories, strict=True):
        for promise, texts in find_violations(history, is_sanitized=is_sanitized).items():
            violations[promise] += [f"{directory.name}: {text}" for text in texts]
    for promise, texts in violations.items():
        has_evidence = any(is_measured(promise, history) for history in histories)
        verdict = "kept" if has_evidence else "not measured"
        print(f"{promise}: {f'VIOLATED {len(texts)} times' if texts else verdict}")
        for text in texts[:MAX_PRINTED_VIOLATION_COUNT]:
            print(f"  {text}")
    return {promise for promise, texts in violations.items() if texts}
