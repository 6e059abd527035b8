# An admission belongs to the calls that use it

## The problem

A job identifier has one admission, which holds a share of the job and input quotas. The coordinator did not know who used it. So it ended one whenever a request
could not share it, and kept one for 5 minutes after its only caller had left ([F61 to F63](../bugs/coordinator/admissions-shared-or-abandoned.md)).

## The rule

An admission **makes progress** while a gateway's call uses it, and for 10 s after each step of an upload. A submission that cannot use it meanwhile gets `OVERLOADED`, which clients retry.
An admission that no upload will return to ends with its last call. The job has the options of the submission that is accepted.

- The gateway's `AdmissionLease` reports the end of a call from its destructor, so no exit can omit it. A successful acceptance needs no report.
- Each client that starts an upload reserves the whole job, beside the others' reservations. Otherwise two uploads can fill the quota with copies of the first parts, and neither can finish.
  The first version neither checked these reservations against the stores' space nor ended them, [which stopped other tenants](../bugs/coordinator/repeated-starts-reserve-the-stores.md).
- The coordinator learns only [that some part of a tenant is on its way](../bugs/coordinator/interrupted-upload-holds-quota.md) to a gateway. Whenever an idle admission is replaced, the 10 s double for that job, up to 160 s, so one of several slow clients finishes.
- A report can be lost when a gateway detaches, or while a move restarts the shard. Those calls then count as a failed upload: after 10 s, the admission ends if another job needs its quota.
- A request can wait in the coordinator for a lookup, and its call's end can overtake it. Such a request is dropped.

## Options

Only the chosen one was built. The others failed on paper.

| Option | Objection |
|---|---|
| One admission for each submission, and the first acceptance wins | A repeated upload could not reuse the stored parts. N submissions of one batch would need N times the quota, and would still have to wait for each other near it |
| Let other `record_offset`s share an admission, and take the offset from the acceptance | `list_stored_parts` would give one client a part that was encrypted for another offset, which is a wrong result |
| Charge each part's index once, and refuse only duplicates | The gateway parses the index after the admission, and a refused client would wait for ever if the other one had died |
| An idle timeout from the job's size | A repeated command near the quota would wait a minute for 18 MB, to protect links that are rarely that slow |
| End a detached gateway's admissions at once | A gateway that attaches again within a second would lose the inputs that it is storing |

The protocol has no new field. `request_id` identifies the call, and a successful step ends with an empty `input_prefix`, which 0.5.0 ignores.
A gateway of 0.5.0 sends no identifier, so each of its requests counts as a step of an upload.

## Costs

- A job of one part: one more field in its requests, and one entry in an inline vector. No further message.
- An upload: one more message, without a wait, for each part.
- A client that repeats an interrupted upload with too little quota for both waits 10 s, where it waited 0.1 s. The coordinator cannot tell it from a second client.

The table has core-milliseconds per job, before and after this fix together with those of F57, F58, F64 and the shards' space claims. The builds alternated on 8 reserved cores of a machine whose other cores were
overloaded, for 10 s each, and every job was verified. The differences are within the spread of the runs, so the fixes were not timed one by one. The highest rates were not measured.

| Scenario | Role | Before | After |
|---|---|---|---|
| `tiny`, 60,000 jobs a minute | All servers | 3.31, 3.93, 4.05 | 4.05, 4.05, 3.98 |
| | Coordinator | 0.42, 0.49, 0.51 | 0.50, 0.51, 0.50 |
| | Gateway | 0.59, 0.68, 0.71 | 0.69, 0.72, 0.68 |
| | Worker, whose code is equal | 1.02, 1.20, 1.28 | 1.26, 1.26, 1.25 |
| `secure`, 4 tenants and workers, 6,000 a minute | All servers | 58.5, 50.7, 54.1 | 52.8, 50.7, 52.1 |
| | Coordinator | 2.19, 2.04, 2.15 | 2.17, 2.12, 2.15 |

## The check, and what went wrong with it

Every simulated history abandons calls during its faults. At its end, it lowers each tenant's quotas to one job and one and a half inputs, and submits one job four times at once, in a quarter of the histories
to slow stores. A leaked admission or a livelock then exceeds the 120 s that a phase may take. Before the fix, 3 of the first 20 histories failed.

The first directed test delayed the stores' disks by 2 s. It failed before and after the fix, so it showed nothing. With 0.7 s it passed with the rule removed, even with 40 submitters:
no request of that tenant ever reached the rule, since all could share one admission. The test now reaches the rule through the input quota, and fails without it.
