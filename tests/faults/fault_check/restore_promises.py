"""The rules for a restored backup. Each compares the calls after the restore with those before."""

import math
from collections import Counter
from collections.abc import Iterator

from fault_check.administration_promises import (
    find_command_violations,
    find_deleted_tenant_data,
    get_event_key,
    list_audit_events,
    list_deleted_tenant_ids,
)
from fault_check.events import Event
from fault_check.history import History, Job, get_first_end


def find_backup(history: History) -> Event:
    commands = history.list_events("command")
    return next(c for c in commands if c["name"] == "cluster backup" and c["code"] == "OK")


def has_correct_result(job: Job) -> bool:
    return any(r["code"] == "OK" and r["error"] <= r["bound"] for r in job.results)


def check_tenants_are_restored(history: History) -> Iterator[str]:
    for event in history.restored.list_events("missing_tenant") if history.restored else []:
        creations = [
            call
            for call in history.list_events("command")
            for entry in call["audit_entries"]
            if (call["code"], entry["action"]) == ("OK", "create_tenant")
            and entry["tenant_id"] == event["tenant"]
        ]
        if get_first_end(creations) < find_backup(history)["begin"]:
            yield f"tenant {event['tenant']} was created before the backup, but not restored"


def check_jobs_are_restored(history: History) -> Iterator[str]:
    if not history.restored:
        return
    backup = find_backup(history)
    restored_jobs = {job.job_id: job for job in history.restored.jobs}
    for job in history.jobs:
        restored_job = restored_jobs.pop(job.job_id, Job(job.job_id, job.tenant, job.generation))
        is_kept = (
            job.outcome_name == "succeeded"
            and get_first_end(job.outcomes) < backup["begin"]
            and job.deletion_begin > backup["end"]
        )
        if is_kept and not restored_job.results:
            yield f"{job} was acknowledged before the backup, but then gave {restored_job.calls}"
        deletion = get_first_end([c for c in job.list_calls("delete") if c["code"] == "OK"])
        if deletion < backup["begin"] and job.records and restored_job.records:
            yield f"{job} was deleted before the backup, but then gave {restored_job.records[0]}"
        if len({result["digest"] for result in job.results + restored_job.results}) > 1:
            yield f"{job} has another result after the restore"
        must_decrypt = has_correct_result(job) or not job.results
        if restored_job.results and must_decrypt and not has_correct_result(restored_job):
            yield f"{job} has a wrong result after the restore: {restored_job.results}"
        if restored_job.records and not job.records and job.deletion_begin == math.inf:
            yield f"{job} was never accepted, but exists after the restore"
    for job in restored_jobs.values():
        if not has_correct_result(job):
            yield f"{job} had to succeed after the restore; its last call was {job.calls[-1]}"


def check_generations_advance(history: History) -> Iterator[str]:
    for event in history.restored.list_events("generate_keys") if history.restored else []:
        newest = max(job.generation for job in history.jobs_by_tenant[event["tenant"]])
        if event["code"] == "OK" and event["generation"] <= newest:
            yield f"a generation after the restore does not exceed {newest}: {event}"


def check_audit_log_is_restored(history: History) -> Iterator[str]:
    if not history.restored:
        return
    begin = find_backup(history)["begin"]
    events = list_audit_events(history.restored)
    counts = Counter((event["target"], event["action"]) for event in events)
    for job in history.accepted_jobs:
        if get_first_end(job.records) < begin and counts[job.job_id, "submit_job"] != 1:
            yield f"{job} has {counts[job.job_id, 'submit_job']} restored events submit_job"
        if counts[job.job_id, "read_result"] < sum(r["end"] < begin for r in job.results):
            yield f"the restored audit log lacks a read of {job}"
    restored_keys = set(map(get_event_key, events))
    for excerpt in history.list_events("audit_excerpt"):
        for event in excerpt["events"] if excerpt["end"] < begin else []:
            if get_event_key(event) not in restored_keys:
                yield f"the restored audit log lacks {event}"


def check_removals_are_restored(history: History) -> Iterator[str]:
    """Covers the revocations and tenant deletions that are newer than the backup too."""
    if history.restored:
        for promise in ("G5", "G10"):
            yield from find_command_violations(history.restored, promise)
        yield from find_deleted_tenant_data(history.restored, list_deleted_tenant_ids(history))
