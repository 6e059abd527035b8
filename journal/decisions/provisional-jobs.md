# Provisional jobs in the shard

[held-inputs.md](held-inputs.md) has the gateway's and the worker's part, and [flat-shard.md](flat-shard.md) the measurements.

## Problem

A waiting job made four durable steps in series: its input, its acceptance, its result and its outcome. Nothing is promised until its submission returns, and that returns with the outcome. So the first two
are needless, if every condition of an acceptance still holds at the one commit that remains.

## Decision

**A provisional job is an admission whose job already runs.** It has the admission's number, quota and identifier, so duplicates, cancellations and quotas need no new case. Every end of a run other than success
answers the request with that admission, and the gateway continues on the ordinary path. A prototype had a separate ticket and a separate promotion message.

| Question | Rejected | Built |
|---|---|---|
| What the commit checks | A list of checks, as in the prototype. It omitted the result quota, a tenant's deletion and moves | `CheckAdmission`, the function that admitted the job. A move ends the shard and its runs |
| A run that fails | Committing the failure. A flipped bit in the gateway would fail a valid job | Only success is committed. The job runs again from its stored input, also if it was accepted meanwhile |
| A run that finishes during its promotion | Holding the result until the acceptance, which may never come | It is committed at once. The late acceptance returns the committed job |
| Another submission is accepted during the run | Continuing the run, whose input may differ ([the entry](../bugs/testing/ambiguous-conflicting-payloads.md)) | The run continues only if the acceptance has its input's checksum |
| A regeneration | Letting runs finish under the retiring generation. P4 would hold, but the commit would differ from the admission | They get `STALE_GENERATION`, like a batch that arrives a moment later |
| When to promote | After 1 s. Merging needs queues of about that length, so promotions would peak at saturation | After 3 s. The tenant's jobs with that plan are then stored at once for 5 s. At first that held for all its jobs, so one deep network in a queue stored the inputs of every fast circuit |
| Idempotency keys | Running them. Other records may follow under a key that was never accepted, and they need a read of the archive anyway | They take the ordinary path |

## Other shards

At first only the shard in the scheduler's process ran jobs provisionally, because it shares a job's record with the scheduler and removes a job without a delay. The link of the other shards now carries placements, and has
one rule for each of the three races.

| Race | Rejected | Built |
|---|---|---|
| A completion is in transit while the shard stops the run and adds the identifier again | A number per submission, which costs the scheduler's loop a table entry per job | A completion carries the count of calls that the scheduler had received. One from before the job's own call is dropped |
| The job is accepted while it is queued | Leaving the held input in the scheduler. At saturation each promoted job would wait 2 s for it, and then queue again | One more call replaces the input. A placement that crosses that call still reaches the gateway |
| A deposed leader and its successor add the same identifier | Sharing the completion, as for stored jobs. Its result is named by one admission, so the other shard would fail an accepted job with `INTERNAL` | A run from a held input has one owner. It yields to any other submission with `UNAVAILABLE`, which makes its shard store the input |

**Inline payloads are gone.** An input or a result of up to 32 KiB could travel through shard 0 beside its copy in the stores, which saved two reads and up to 5% of a role's time
([small-job-latency.md](small-job-latency.md)). Only jobs with an idempotency key and promoted ones still used that path. Commit 60e79a19 has it.

## Results that no record names

Without packs, a worker stores a result under its job's identifier before any record exists. If the run is never committed, nothing would delete it.

| Option | Outcome |
|---|---|
| Names in order of admission, and one range deletion | Committed results lie in that range too, and tombstones merge by job identifier |
| A marker per run in etcd, without a wait | A crash can lose the marker, and it costs a mutation per job |
| Leaving them to the merging of tombstones | It waits for the submission window and for a later deletion. The simulated histories require that no garbage remains |
| **A durable range of identifiers per tenant** | Built |

A result of a held input has its admission number in its name, so stopping a run is one range deletion, which also refuses late writes. A run starts only once etcd has an end of the range beyond its identifier's
time. That end moves 10 s ahead every 5 s, so only a tenant's first job after a pause waits for a commit. The next shard scans the range once, 15 s after its start, and deletes each such result that no record or
admission can name. A job within the inherited range also deletes its other attempts at its archival. Clocks only decide which jobs run provisionally. A worker that is paused for longer can still leave a result until the tombstones merge.

## Found while designing

| Fault | Now |
|---|---|
| The scheduler may hold a completion while the job is removed and added again. The second admission would get the first run's result, which is being deleted | The dispatcher drops such a completion, and the shard refuses a result of another admission |
| After a loss of metadata, a takeover adopts the results of open jobs. A paused leader could still delete one of an earlier run | It ignores results of other admissions |
| A deposed leader's scan finds its successor's results, and no record of them | The deletion waits for a commit |

## Checks

`tests/models/provisional_job.pml` has one identifier, two admissions, a takeover, a regeneration, a full quota and a deletion, with tasks and deletions that stay deliverable forever. It holds in 6.1 million states, and in 11.7 million with two takeovers, and finds eleven
planted mistakes. **Its first version was vacuous for responses**: an `else` that starts an option belongs to the enclosing choice in Promela, so no response was ever sent. The planted mistake that needs a response showed that.

`scheduler_link.pml` has two leaders' links to the scheduler, with up to seven calls each. It holds in 1.3 million states, and finds four planted mistakes. Spin expands an `inline` without end, here to 100 GB,
if an argument's expression has the name of its parameter.

`ProvisionalJobTest` in `tests/coordinator` has the cases above, in shard 0 and in another, except the deposed leader's scan, which the model checks. `InterruptedJobTest` kills the gateway, the leader or all workers after each event of a job, with and without a promotion. `FaultHistoryTest` passed 400 seeds
with provisional jobs, and requires that usage counts each job once and that no result or input remains. Four patches in `tests/simulation/patches` remove the second admission, the scan, the dropped completion and the checkpoint's copies.

## Rules in 0.5.0

The result of a provisional job that is never accepted is deleted at once, or 15 s after a takeover or move. To keep that search short, only
a job whose identifier is from the last 45 s or the next 60 s runs provisionally.
