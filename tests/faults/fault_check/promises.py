"""One function per promise of docs/guarantees.md. Each yields a text for every violation."""

import math
from collections import Counter
from collections.abc import Callable, Iterator

from fault_check import administration_promises, restore_promises
from fault_check.cluster import KEY_BUDGET_BYTES
from fault_check.events import MEMORY_REPAIR_TIMEOUT_S, Event
from fault_check.history import INDEFINITE_CODES, OUTCOMES, History, Job, get_first_end

MAX_ERROR = 0.001
# A worker's growth beyond its idle size that no budget covers: connections, plans, allocator slack.
MAX_WORKER_OVERHEAD_BYTES = 64 << 20
PUBLIC_IDENTIFIER_LABEL = "secret_key_id"
COMPRESSED_IDENTIFIER_LABEL = f"{PUBLIC_IDENTIFIER_LABEL} in a Zstandard frame"
# What one change of coordinator may do to the counted result bytes, as a fraction of the quota.
MAX_QUOTA_ERROR = 0.001
JOB_OVERHEAD_BYTES = 1000
# The least sum of their stored keys, in key budgets of one worker.
MIN_BUDGET_COUNTS_BY_TENANT_PREFIX = {"tenant-": 2, "expanding-": 7, "oversized-hybrid": 1.5}
# Bounds how long a node runs with a skewed clock.
MAX_SKEW_DURATION_S = 30

Violations = Iterator[str]


def check_error_bounds(history: History) -> Violations:
    for job in history.jobs:
        for result in job.results:
            if result["code"] == "OK" and not result["error"] <= result["bound"] <= MAX_ERROR:
                yield f"{job} has error {result['error']} with bound {result['bound']}"


def check_results_match_the_accepted_payload(history: History) -> Violations:
    """Of two payloads with one identifier, one sent after the acceptance is not computed."""
    for job in history.accepted_jobs:
        for index in {
            result["payload_index"] for result in job.results if "payload_index" in result
        }:
            if not any(
                call["payload_index"] == index and call["begin"] < get_first_end(job.records)
                for call in job.list_calls("submit")
            ):
                yield f"{job} has the result of payload {index}, which was not accepted"


def check_altered_upload_tokens_are_refused(history: History) -> Violations:
    for job in history.accepted_jobs:
        if any(call.get("upload_tokens") == "altered" for call in job.records):
            yield f"{job} was accepted with an altered upload token"


def has_used_corrupt_memory(history: History, job: Job) -> bool:
    """The cases use a key or constant right after they damage it, which starts the repair time."""
    workers = {worker for record in job.records for worker in record.get("workers", [])}
    return any(
        fault.get("is_in_memory")
        and fault["tenant"] == job.tenant
        and fault["node"] in workers
        and 0 < job.get_first_begin("submit") - fault["end"] < MEMORY_REPAIR_TIMEOUT_S
        for fault in history.list_events("fault")
    )


def check_no_garbage_is_acknowledged(history: History) -> Violations:
    """The client may reject a result only until the worker's corrupt memory must be repaired."""
    for job in history.jobs:
        is_rejected = any(result["code"] == "VERIFICATION_FAILED" for result in job.results)
        if is_rejected and not has_used_corrupt_memory(history, job):
            workers = job.outcomes[0].get("workers")
            yield f"{job} succeeded on {workers}, but the client rejected its result"


def check_decryptions_agree(history: History) -> Violations:
    """Otherwise the mean of repeated decryptions would remove the added noise."""
    for job in history.jobs:
        if len({result["values_digest"] for result in job.results if result["code"] == "OK"}) > 1:
            yield f"{job} was decrypted to different values"


def check_every_job_ends(history: History) -> Violations:
    for job in history.accepted_jobs:
        if job.outcome_name == "unfinished":
            yield f"{job} has no outcome; its last call was {job.calls[-1]}"


def check_results_survive(history: History) -> Violations:
    """Covers accepted jobs too: until a deletion, none is missing, and the audit can read each."""
    for job in history.accepted_jobs:
        acceptance = get_first_end(job.records)
        for answer in [call for call in job.calls if call["begin"] > acceptance] + job.results:
            is_permitted = answer["code"] in ("OK", "VERIFICATION_FAILED", *INDEFINITE_CODES)
            if not is_permitted and answer["end"] < job.deletion_begin:
                yield f"{job} was accepted and not deleted, but a later answer was {answer}"
        if len({result["digest"] for result in job.results}) > 1:
            yield f"{job} has had different results"
        audits = job.list_calls("audit")
        if audits and job.outcome_name == "succeeded" and job.deletion_begin == math.inf:
            result = audits[-1].get("result", {})
            if result.get("code") not in ("OK", "VERIFICATION_FAILED"):
                yield f"{job} was acknowledged, but the audit got {audits[-1]}"


def check_retention_is_unchanged(history: History) -> Violations:
    for event in history.list_events("retention"):
        if event["actual_s"] != event["expected_s"]:
            yield f"a flipped bit on {event['node']} changed a retention to {event['actual_s']} s"


def check_plans_survive(history: History) -> Violations:
    for call in history.list_events("get_plan"):
        if call["code"] not in ("OK", *INDEFINITE_CODES):
            yield f"the plan of a registered circuit was not returned: {call}"


def check_inputs_survive(history: History) -> Violations:
    """A job may fail for lost data only if its tenant's stored keys were overwritten."""
    damaged_tenants = {
        fault["tenant"]
        for fault in history.list_events("fault")
        if fault["kind"] == "substitute_store_key"
    }
    for job in history.accepted_jobs:
        is_lost = job.outcome_name in ("failed NOT_FOUND", "failed DATA_LOSS", "failed DELETED")
        if is_lost and job.tenant not in damaged_tenants:
            yield f"{job} lost its data: {job.outcomes[0]['failure_message']}"


def check_acknowledgments_need_two_stores(history: History) -> Violations:
    """The jobs of such a window cannot have started while a second store was up."""
    for window in history.list_events("no_store_quorum"):
        for job in history.list_jobs_submitted_during(window):
            if job.outcome_name == "succeeded" and get_first_end(job.outcomes) < window["end"]:
                yield f"{job} was acknowledged while only one store was up"


def check_acceptances_need_quorums(history: History) -> Violations:
    """The jobs of such a window were first submitted without a store or metadata quorum."""
    for window in history.list_events("no_input_quorum"):
        for job in history.list_jobs_submitted_during(window):
            if get_first_end(job.records) < window["end"]:
                yield f"{job} was accepted without a quorum"


def check_servers_hold_no_secret(history: History) -> Violations:
    searches = history.list_events("secret_search")
    for search in searches:
        for label in search["matches"].keys() - {
            PUBLIC_IDENTIFIER_LABEL,
            COMPRESSED_IDENTIFIER_LABEL,
        }:
            yield f"{search['location']}: found the {label}"
    for kind in {search["location"].split()[0] for search in searches} & {"disk", "memory"}:
        if not any(
            search["location"].startswith(kind) and PUBLIC_IDENTIFIER_LABEL in search["matches"]
            for search in searches
        ):
            yield f"the {kind} search missed even the public secret key identifiers"
    if searches and not any(
        search["location"].startswith("disk of metadata")
        and COMPRESSED_IDENTIFIER_LABEL in search["matches"]
        for search in searches
    ):
        yield "the search missed the public secret key identifiers in etcd's log segments"


def check_old_generations_end(history: History) -> Violations:
    for job in history.accepted_jobs:
        retirement = history.retirement_times[job.tenant, job.generation]
        if job.get_first_begin("submit") > retirement:
            yield f"{job} was accepted after a newer generation was acknowledged"
        for call in job.calls:
            is_open = call["code"] == "NOT_FOUND" or call.get("state", "failed") not in OUTCOMES
            if is_open and call["begin"] > retirement and call["end"] < job.deletion_begin:
                yield f"{job} had no outcome after a newer generation was acknowledged: {call}"
        if any(record["record_generation"] != job.generation for record in job.records):
            yield f"{job} is recorded under another generation"
    for call in history.list_events("get_plan"):
        key = (call["tenant"], call.get("generation", 0))
        if call["code"] == "OK" and call["begin"] > history.retirement_times[key]:
            yield f"a plan names a generation that was already replaced: {call}"


def check_mixed_generations_are_refused(history: History) -> Violations:
    for job in history.accepted_jobs:
        if any(call.get("is_mixed") for call in job.calls):
            yield f"{job} mixes generations and was accepted"


def check_one_secret_per_generation(history: History) -> Violations:
    counts = Counter((e["tenant"], e["generation"]) for e in history.acknowledged_generations)
    for (tenant, generation), count in counts.items():
        if count > 1:
            yield f"generation {generation} of {tenant} was acknowledged to {count} uploads"
    for event in history.list_events("generate_keys"):
        if event["code"] not in ("OK", "GENERATION_CONFLICT", *INDEFINITE_CODES):
            yield f"a regeneration failed: {event}"


def check_regeneration_modes(history: History) -> Violations:
    """No worker ran before the commit, so a drain lets all jobs succeed and --immediate none."""
    for case in history.list_events("interrupted_regeneration"):
        expected_name = "failed STALE_GENERATION" if case["immediate"] else "succeeded"
        names = Counter(job.outcome_name for job in history.list_jobs_submitted_during(case))
        if names[expected_name] != case["job_count"]:
            yield f"expected {case['job_count']} jobs {expected_name}, got {dict(names)}"


def check_drains_fail_no_job(history: History) -> Violations:
    regenerations = [e for e in history.list_events("generate_keys") if e["immediate"]]
    for job in history.accepted_jobs:
        if job.outcome_name == "failed STALE_GENERATION" and not any(
            event["tenant"] == job.tenant
            and event["begin"] < get_first_end(job.outcomes)
            and event["end"] > job.get_first_begin("submit")
            for event in regenerations
        ):
            yield f"{job} failed with STALE_GENERATION, but no regeneration was immediate"


def check_key_budgets(history: History) -> Violations:
    for budget_bytes, peak in history.get_peak_bytes("reported_key_bytes").items():
        if peak > budget_bytes:
            yield f"a worker reports {peak} key bytes; its budget is {budget_bytes}"


def check_keys_exceed_budgets(history: History) -> Violations:
    """Smaller keys would let the check pass without an eviction or a streamed task."""
    key_bytes = {event["tenant"]: event["key_bytes"] for event in history.acknowledged_generations}
    for prefix, budget_count in MIN_BUDGET_COUNTS_BY_TENANT_PREFIX.items():
        byte_count = sum(count for name, count in key_bytes.items() if name.startswith(prefix))
        if byte_count < budget_count * KEY_BUDGET_BYTES:
            yield f"the tenants {prefix}* have only {byte_count} key bytes, too few to test budgets"


def check_resident_sets(history: History) -> Violations:
    for limits in history.list_events("worker_limits"):
        for key_budget_bytes, peak in history.get_peak_bytes("worker_memory").items():
            budgets = key_budget_bytes + limits["workspace_budget_bytes"]
            max_bytes = limits["idle_bytes"] + budgets + MAX_WORKER_OVERHEAD_BYTES
            if peak > max_bytes:
                yield f"a worker had a resident set of {peak} bytes; the limit is {max_bytes}"


def check_retries_make_no_second_job(history: History) -> Violations:
    for job in history.accepted_jobs:
        if len({record["accepted_unix_ms"] for record in job.records}) > 1:
            yield f"{job} was accepted more than once"
        for call in job.list_calls("submit"):
            if call["code"] == "STALE_GENERATION" and call["end"] < job.deletion_begin:
                yield f"{job} exists, but a submission of it was refused: {call}"


def check_outcomes_are_final(history: History) -> Violations:
    for job in history.accepted_jobs:
        outcomes = {(call["state"], call.get("failure")) for call in job.outcomes}
        if len(outcomes) > 1:
            yield f"{job} has had several outcomes: {outcomes}"
        outcome_time = get_first_end(job.outcomes)
        for call in job.records:
            must_be_final = call["begin"] > outcome_time or call["operation"] == "cancel"
            if must_be_final and call["state"] not in OUTCOMES:
                yield f"{job} had an outcome, but a later answer was {call}"
        first_request = min(job.get_first_begin("cancel"), job.deletion_begin)
        if job.outcome_name == "cancelled" and outcome_time < first_request:
            yield f"{job} was cancelled without a request"


def check_deletions_are_permanent(history: History) -> Violations:
    for job in history.accepted_jobs:
        deletion = get_first_end([c for c in job.list_calls("delete") if c["code"] == "OK"])
        for call in job.records:
            if call["begin"] > deletion:
                yield f"{job} was deleted, but a later answer was {call}"


def is_submission_late(history: History, call: Event) -> bool:
    """Whether the batch may have been older than its tenant's window on a coordinator's clock."""
    window_s: int = history.tenant_settings[call["tenant"]]["submission_window_s"]
    if window_s == 0:
        return False
    return call["age_s"] + call["end"] - call["begin"] > window_s or any(
        fault["kind"] == "skew_clock"
        and fault["node"].startswith("coordinator")
        and 0 < call["end"] - fault["end"] < MAX_SKEW_DURATION_S + window_s
        for fault in history.list_events("fault")
    )


def check_deleted_answers_have_a_cause(history: History) -> Violations:
    """Without a deletion, DELETED is only for a batch that missed its window and never runs."""
    for job in history.jobs:
        for call in job.calls:
            if call["code"] != "DELETED" or call["end"] > job.deletion_begin:
                continue
            if job.records:
                yield f"{job} was accepted and not deleted, but an answer was {call}"
            elif call["operation"] == "submit" and not is_submission_late(history, call):
                yield f"{job} was refused within its submission window: {call}"


def check_job_lists(history: History) -> Violations:
    """Compares the audit's lists with its reads."""
    for listing in history.list_events("list"):
        expected_ids = sorted(
            job.job_id
            for job in history.accepted_jobs
            if job.tenant == listing["tenant"] and "state" in job.calls[-1]
        )
        if listing["job_ids"] != expected_ids:
            difference = sorted(set(listing["job_ids"]) ^ set(expected_ids))
            yield f"the list of {listing['tenant']} ({listing['code']}) differs in {difference[:5]}"


def check_tenants_are_isolated(history: History) -> Violations:
    for call in history.list_events("read_foreign"):
        if call["code"] not in ("NOT_FOUND", *INDEFINITE_CODES):
            yield f"a read of another tenant's job was answered: {call}"


def check_records_are_archived(history: History) -> Violations:
    for event in history.list_events("wait_until_archived"):
        if event.get("recent_job_count") != 0:
            yield f"job records stay in etcd: {event}"


def check_result_quotas(history: History) -> Violations:
    """Covers the jobs up to the tenant's first deletion, which run one after another."""
    for tenant, settings in history.tenant_settings.items():
        if (quota_bytes := settings["result_quota_bytes"]) == 0:
            continue
        jobs = history.jobs_by_tenant[tenant]
        first_deletion = min((job.deletion_begin for job in jobs), default=math.inf)
        stored_bytes = 0
        for job in jobs:
            if job.get_first_begin("submit") > first_deletion:
                break
            if job.records and stored_bytes > quota_bytes * (1 + MAX_QUOTA_ERROR):
                yield f"{job} was accepted at {stored_bytes} bytes; the quota is {quota_bytes}"
            if not job.records and stored_bytes < quota_bytes * (1 - MAX_QUOTA_ERROR):
                yield f"{job} was refused at {stored_bytes} bytes; the quota is {quota_bytes}"
            if job.outcomes:
                stored_bytes += job.outcomes[0].get("result_bytes", 0) + JOB_OVERHEAD_BYTES


def check_input_quotas(history: History) -> Violations:
    """No job of such a window can have finished, so all accepted ones count towards the quota."""
    for window in history.list_events("no_workers"):
        quota_bytes = history.tenant_settings[window["tenant"]]["input_quota_bytes"]
        input_bytes = sum(
            job.list_calls("submit")[0]["input_bytes"]
            for job in history.list_jobs_submitted_during(window)
            if get_first_end(job.records) < window["end"]
        )
        if input_bytes > quota_bytes:
            yield f"unfinished jobs held {input_bytes} input bytes; the quota is {quota_bytes}"


def check_published_outputs(history: History) -> Violations:
    """Under one secret, jobs are accepted up to max_published_outputs and refused only above it."""
    submissions = [
        (job, job.calls[0]) for job in history.jobs if "published_outputs" in job.calls[0]
    ]
    totals: Counter[tuple[str, int]] = Counter()
    for job, call in submissions:
        totals[job.tenant, job.generation] += call["published_outputs"] if job.records else 0
        if job.records and totals[job.tenant, job.generation] > call["max_published_outputs"]:
            yield f"{job} raised the published outputs to {totals[job.tenant, job.generation]}"
    for job, call in submissions:
        total = totals[job.tenant, job.generation] + call["published_outputs"]
        if not job.records and total <= call["max_published_outputs"]:
            yield f"{job} was refused, although the published outputs would have been {total}"


def is_answer_permitted(history: History, submission: Event) -> bool:
    is_caused_by_code: dict[str, bool] = {
        "MIXED_GENERATIONS": "is_mixed" in submission,
        "FAILED_PRECONDITION": "upload_tokens" in submission,
        "LIMIT_EXCEEDED": history.tenant_settings[submission["tenant"]]["result_quota_bytes"] > 0
        or "published_outputs" in submission,
    }
    code = submission["code"]
    return is_caused_by_code.get(
        code, code in ("OK", "STALE_GENERATION", "DELETED", *INDEFINITE_CODES)
    )


def check_refusals_have_a_cause(history: History) -> Violations:
    for job in history.jobs:
        submissions = job.list_calls("submit")
        for call in submissions:
            if not is_answer_permitted(history, call):
                yield f"{job} was refused without a cause: {call}"
        if submissions and all(call["code"] in INDEFINITE_CODES for call in submissions):
            yield f"{job} was neither accepted nor refused: {submissions[-1]}"


def check_cluster_recovers(history: History) -> Violations:
    """Jobs after the last fault must succeed, and so must those that a directed case names."""
    final_windows = [
        {"begin": event["end"], "end": math.inf}
        for event in history.list_events("wait_until_archived")
    ]
    for window in history.list_events("required_success") + final_windows:
        for job in history.list_jobs_submitted_during(window):
            if not any(result["code"] == "OK" for result in job.results):
                yield f"{job} had to succeed; its last call was {job.calls[-1]}"
    for event in history.list_events("node_exit"):
        if not event["has_bad_disk"]:
            yield f"{event['node']} exited by itself with status {event['status']}"


def check_healthy_nodes_take_over(history: History) -> Violations:
    """Within a probe, its new jobs and all earlier results of its tenant are read and decrypted."""
    for probe in history.list_events("service_probe"):
        unread_jobs = [
            job
            for job in history.jobs_by_tenant[probe["tenant"]]
            if job.get_first_begin("submit") < probe["end"]
            and not any(
                probe["begin"] < call["end"] < probe["end"] and call["result"]["code"] == "OK"
                for call in job.records
                if "result" in call
            )
        ]
        if unread_jobs or not probe["is_complete"]:
            detail = f"{unread_jobs[-1]} is unread" if unread_jobs else "other jobs stay open"
            yield f"no service while {probe['situation']}: {detail}"


def check_tolerated_faults_fail_nothing(history: History) -> Violations:
    for window in history.list_events("no_failures"):
        for job in history.list_jobs_submitted_during(window):
            if job.outcome_name.startswith("failed") and "STALE" not in job.outcome_name:
                yield f"{job} failed while {window['situation']}: {job.outcomes[0]}"
    for window in history.list_events("no_unavailability"):
        calls = [call for job in history.jobs_by_tenant[window["tenant"]] for call in job.calls]
        for call in calls + history.list_events("generate_keys"):
            is_inside = window["begin"] < call["begin"] < window["end"]
            if (
                is_inside
                and call["tenant"] == window["tenant"]
                and call["code"] in INDEFINITE_CODES
            ):
                yield f"a call had to be answered: {call}"


def check_expectations(history: History) -> Violations:
    """Covers repairs, and the reports of nodes that cannot do their job."""
    for event in history.list_events("expectation"):
        if not event["is_met"]:
            yield f"waited {event['end'] - event['begin']:.0f} s for {event['description']}"


def check_run_is_complete(history: History) -> Violations:
    for event in history.list_events("abort"):
        yield f"the run was aborted: {event['reason']}"
    if history.has_injector_log and not history.list_events("completion"):
        yield "the fault injector did not complete"
    audited_tenants = {event["tenant"] for event in history.list_events("list")}
    if not history.jobs or {job.tenant for job in history.jobs} != audited_tenants:
        yield "the audit did not complete"


Check = Callable[[History], Violations]

CHECKS_BY_PROMISE: dict[str, list[Check]] = {
    "P1": [
        check_error_bounds,
        check_results_match_the_accepted_payload,
        check_altered_upload_tokens_are_refused,
        check_no_garbage_is_acknowledged,
        check_every_job_ends,
    ],
    "P2": [
        check_results_survive,
        check_retention_is_unchanged,
        check_plans_survive,
        check_inputs_survive,
        check_acknowledgments_need_two_stores,
        check_acceptances_need_quorums,
    ],
    "P3": [check_servers_hold_no_secret, check_decryptions_agree],
    "P4": [check_old_generations_end, check_mixed_generations_are_refused],
    "P5": [check_key_budgets, check_keys_exceed_budgets, check_resident_sets],
    "G1": [check_retries_make_no_second_job],
    "G2": [check_outcomes_are_final],
    "G3": [check_deletions_are_permanent, check_deleted_answers_have_a_cause, check_job_lists],
    "G4": [check_one_secret_per_generation, check_regeneration_modes, check_drains_fail_no_job],
    "G5": [check_tenants_are_isolated],
    "G6": [check_records_are_archived],
    "G7": [
        check_refusals_have_a_cause,
        check_cluster_recovers,
        check_healthy_nodes_take_over,
        check_tolerated_faults_fail_nothing,
        check_expectations,
        check_run_is_complete,
    ],
    "G8": [check_result_quotas, check_input_quotas, check_published_outputs],
    "G9": [
        administration_promises.check_job_events,
        administration_promises.check_tenant_events,
        administration_promises.check_command_events,
        administration_promises.check_audit_log_only_grows,
        administration_promises.check_audit_log_has_no_patient_data,
        administration_promises.check_usage,
    ],
    "G10": [administration_promises.check_deleted_tenants_leave_nothing],
    "G11": [
        restore_promises.check_tenants_are_restored,
        restore_promises.check_jobs_are_restored,
        restore_promises.check_generations_advance,
        restore_promises.check_audit_log_is_restored,
        restore_promises.check_removals_are_restored,
    ],
}


def find_violations(history: History, *, is_sanitized: bool = False) -> dict[str, list[str]]:
    """Returns the violations by promise. A sanitizer's shadow memory is part of a resident set."""
    return {
        promise: [
            violation
            for check in checks
            if not (is_sanitized and check is check_resident_sets)
            for violation in check(history)
        ]
        + list(administration_promises.find_command_violations(history, promise))
        for promise, checks in CHECKS_BY_PROMISE.items()
    }
