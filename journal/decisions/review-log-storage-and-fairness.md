# Review of log segments, key storage and fair shares

Model-reviewed: a model that wrote none of the code read the changes from release 0.2.0 to 0.3.0. No
person has reviewed them. Runs used 8 cores of a shared 32-vCPU AMD EPYC guest, at a load average of 70
to 110. No path was found that breaks P1 to P5, loses data or deadlocks.

## Fixed

| Finding | Consequence | Test |
|---|---|---|
| A log segment that cannot be decoded counted as a lost election | The coordinator repeated the takeover every 100 ms, logged it at the info level and appeared as a serving standby. It now reports `DATA_LOSS` | `ReportsAMalformedLogSegmentInsteadOfRepeatingTheTakeover` |
| Without a coordinator, each window of a tenant's queued inputs waited 3 s in turn | Of 2,000 submissions, some had no answer after 60 s; the client's retry timeout is 30 s. The test now takes 9 s | `QueuedInputsFailTogetherWithoutACoordinator`, which fails without the fix |
| A dominant tenant stayed so for as long as it had a backlog | While others kept the queueing delay between 20 and 150 ms, it was held at 4 operations per gateway. It now stays so only above the mean share of the active tenants | `ABackloggedTenantIsNotDominantBelowTheMeanShare` |
| `auto` halved the keys, but the budgets of `OversizedJobTest` and of the fault check stayed | Both had half of their former key pressure. Their budgets are halved | Both pass |
| The changelog said that a job's key sizes omit the expanded halves | `run`, `job result` and `keys generate` print packed sizes. The documents now say so | None |

After the third fix, one run of `noisy-tenant` with the command of [noisy-tenant.md](noisy-tenant.md) and
seed 12 had a p99 of 0.53 s for the other tenants. That seed had 0.48 s before it, and the limit is 0.6 s.

## Open

These come from reading, and none was reproduced.

| Finding | Consequence |
|---|---|
| Queued inputs still time out one window after the other if the stores do not answer, or if only another cell is attached | A long queue fails late |
| A cancelled call keeps its entry in the gateway's queue, and is executed | Wasted work, and a charge to the input quota. The job identifier prevents a second job |
| The mean share counts every tenant that submitted in the last 22 s | With many nearly idle tenants, a backlogged dominant tenant can still get less than the other busy ones |
| A gateway learns of dominance only from admissions | A tenant that stops submitting reads its results in the dominant window until its next admission |
| The input quota is charged before a payload is validated, and a repeated upload counts for its job | An invalid payload counts until the ticket floor passes it. A job above half of the quota can get `LIMIT_EXCEEDED` on a retry |
| The ticket floor is the cell's | One tenant's 24-hour job keeps every tenant's abandoned uploads charged, and stored |
| Jobs of several parts reserve no input quota in advance | Concurrent ones can fill it together and wait until an admission expires, after 5 minutes |
| The search for secrets does not decompress log segments | On etcd's disks it cannot be relied on for records that lived under 6 s. `docs/guarantees.md` says so |
| Only `ThreadSet` handles the limit on threads | A coordinator that starts a term at that limit still aborts |
| Baselines hold keys packed by default, and `schedule` holds them seeded | A ratio between defaults includes that factor of 2. `scarce-seeded` and `starved-seeded` remove it |

## Checked

| Subject | Method | Result |
|---|---|---|
| etcd's limits | Reading | A transaction has at most 4,098 operations and about 9 MiB, against limits of 8,200 and 10 MiB. Its writes are a map, so no key occurs twice |
| Rolling upgrade | A local 0.2.0 cluster at `medium`, upgraded one node at a time in the documented order, while two 0.2.0 clients ran `run --check` | 59 of 59 runs succeeded |
| Stored data | A finished job, a deleted one, two that were queued across the change of leader, and a batch encrypted by 0.2.0 | Both clients read results identical to those of 0.2.0. The deleted job stayed deleted, and the batch ran |
| A 0.2.0 client afterwards | After a restart of the whole cluster: `job result`, `keys generate`, `run` | All work |
| A 0.2.0 coordinator afterwards | Started as a standby, and then alone | It never leads. Its status and log say `leader record has format version 2, but this release reads version 1` |
| Fault check | The short profile, with the halved budget and before the second and third fix | 9,939 jobs and 30 faults; every promise kept |
| Broken builds | `git apply --check` and reading; they were not built | All 12 patches apply, and the rewritten one removes the same guard |
| ThreadSanitizer | `worker_test`, and instrumented nodes under an overload of `noisy-tenant` with 3 tenants | No report in 49 tests and 241 verified jobs. The client was not instrumented |
