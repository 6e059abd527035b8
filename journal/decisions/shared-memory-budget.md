# Keys, tasks, constants and checks share one budget

## Problem

With `--key-budget 320MB`, the default workspace is 107 MB, of which tasks get 80. A pool then completed a fifth of what it did with `--workspace-budget 4GB`.
[generate_clinic_trace.py](../../bench/generate_clinic_trace.py) writes such traffic: two private logistic models per tenant with their sigmoids on the workers, and eight clinical formulas.
One worker of 4 threads replayed four tenants at 5,000 jobs a minute for 25 s, once each, on e745cd1b with AVX-512 IFMA.

| Workspace | Completed a minute | Worker core-ms per job | Jobs per task | Under a check | Computing threads | A typical job waited for |
|---|---|---|---|---|---|---|
| 4 GB | 4,796, all | 29 | 1.83 | 0.81 | 2.2 | |
| Default | 663 | 174 | 1.03 | 0.003 | 1.3 | Dispatch 58 s, memory 1.9 s, keys 0.003 s |

Four things stopped, and none of them was the keys.

| What | Why |
|---|---|
| Threads | A Framingham task was charged about 130 MB, so it ran alone. About two logistic tasks fitted |
| Merging | A batch could take half of the tasks' workspace, 40 MB. A merged logistic task needs more |
| Checks | A check had to fit beside the recent peak of scratch space, which was the whole workspace |
| Reuse of pages | The pool kept 13 MB of idle blocks, less than one step frees. That is from the code, and its cost was not measured |

**The limit.** The worker has 400 MB for all of it. Four running tasks need about 150 MB of seeded keys and 150 to 250 of scratch space, and the tenants' checks and constants would take about 400 more.
So most tasks must run twice at any policy, which costs 2.1 times a checked run. At equal merging, the limit is about half of the rate with 4 GB, plus what the hottest checks save.

## Options

| Option | Result |
|---|---|
| A larger default workspace, such as 256 MB per thread | Takes memory that the operator has not granted. Not built |
| The same total, split differently | Breaks the jobs whose keys need the whole key budget, and any fixed split is wrong for some tenant |
| One `LeaseCache` for everything | Keys have depths, expansions and the scheduler's victims, and would need a second limit for P5. Rejected on paper |
| **Leases extend the workspace into the key budget, and evicted entries compete with keys** | Chosen. It reuses the loan of oversized tasks and the [victim cache](victim-cache.md) |

The default budgets and their sum are unchanged. Borrowed bytes count as resident key bytes, so P5's figure covers them. Under an explicit workspace budget no task borrows.

| Question | Decision |
|---|---|
| Who may borrow | A task that gets a thread now or next. Not a streamed one, which would wait for its own loan, and none while kept values fill half of the workspace |
| Constants | A task borrows for them only up to half of what it can get. Larger ones would be evicted before their next use, and encoding them per operation costs the same |
| A key against a constant or check | The lower saved time per byte goes: 2 ns per byte and use for a key, 0.07 for its expansion, and 3 for a constant. The decay is common, so the logarithm of the value plus the time orders the victim cache for good. Among keys, the order is unchanged |
| Merged tasks | Up to half of what the worker has beside their keys. A flag in the worker's hello says so, and those of 0.5.0 keep their old limit |
| Idle blocks | The pool keeps them wherever either budget is not allocated, apart from payloads, which malloc serves |
| A task that lacks memory | Smaller ones may take idle threads for five of its runs, and at most 1 s |
| Bulk tasks | They share half of both budgets, instead of only the workspace |

## Smaller scratch space

`Stage.workspace_bytes` adds five spare polynomials to every instruction, and a step added its inputs and outputs again. A worker now follows the executor's liveness through the step's instructions (`plan::StepMemory`), and takes the
smaller figure. That needs no new plan, and stored plans gain too. For 3,000 random circuits, each cut in three ways, the allocator's peak never exceeded the bound, and the closest was above 0.8 of it.
The scheduler, admission, bulk tasks, bootstraps and coefficient layouts keep the stated figures.

## Results

**16 tenants, 4 workers of 4 cores**, 30,000 jobs a minute for 12 s from empty caches, on 32 AMD EPYC vCPUs that ran nothing else. **Each row is one run**, of 83317047 with temporary switches. Every result was verified.
Two runs of nearly equal settings differed by about 5%.

| Setting | Completed a minute | Core-ms per job | Jobs per task | Under a check | Computing threads | Peak resident MB |
|---|---|---|---|---|---|---|
| Workspace of 4 GB | 14,979 | 60 | 2.61 | 0.56 | 3.7 | 1,845 |
| Default | 10,672 | 81 | 1.45 | 0.20 | 3.5 | 477 |
| With the stated step figures | 11,008 | 77 | 1.39 | 0.20 | 3.1 | 470 |
| No entry ever displaces a key | 11,142 | 79 | 1.50 | 0.06 | 3.7 | 485 |
| **A check leaves room for half of the peak of scratch space** | 12,244 | 71 | 1.46 | 0.33 | 3.5 | 464 |
| **Smaller tasks overtake for 0.3 s** | 11,404 | 77 | 1.43 | 0.20 | 3.6 | 482 |
| Two more waiting tasks may borrow | 11,121 | 78 | 1.79 | 0.07 | 3.5 | 487 |
| A batch may take 0.8 of the memory | 10,764 | 81 | 1.52 | 0.17 | 3.5 | 472 |
| The eviction forecast subtracts the lent bytes | 10,402 | 83 | 1.48 | 0.20 | 3.4 | 484 |
| Also, a worker loads keys only up to half of its budget | 10,187 | 87 | 1.56 | 0.19 | 3.5 | 464 |

So **nearly all of the gain is the borrowing**. The exact step figures and the competition with keys change the threads and the checks as intended, but gained no rate that one run shows.
The bold rows were kept: the first as "the peak counts only up to the workspace", and the second in proportion to the task.

**Placement by memory gained nothing.** The guess was that a scheduler which sees free key budget would spread each tenant over all workers. With the worker's `lent_key_bytes` in its forecast, the key traffic was the same,
and `secure` completed 19,402 against 20,304. [The patch](../prototypes/forecast-lent-key-bytes.patch) is kept, and the field remains as a figure of the pool's snapshot.

**With and without these changes**, one worker of 4 threads ran on reserved cores of a busy machine with IFMA. The builds were ef365f1e and the same with these changes reverted. **These are single runs**: the repetitions lost their cores to
other work, and were discarded.

| Traffic | Without | With | With, and a workspace of 4 GB |
|---|---|---|---|
| Four tenants at 7,500 jobs a minute for 8 s: completed a minute, core-ms per job | 566, 151 | 5,458, 38 | 7,467, 24 |
| `secure` with three tenants at 9,000 a minute for 15 s: jobs verified of 2,470 | 924 | 1,246 | 2,433 |

So `secure` is only just at half, and no deep network of its measured period finished. On the 32 vCPUs, its four workers verified 6,406 of 7,484 jobs at 30,000 a minute, with 2.8 threads computing. The run with 4 GB beside it
was the first on a new cluster and slower, so it gives no ratio.

Four tenants at 2,000 small jobs a minute, with 13 batches of up to 30,000 records, had a p99 of 3.1 s, against 0.7 s with 4 GB. Before, that trace [did not run](../bugs/gateway/missing-key-on-small-workers.md).
Four XGBoost jobs of 8,192 records on a worker with 12 GB for keys took 49 s on 0.95 threads before bulk tasks shared the budget, and 19 s on 3.4 afterwards, at 7.5 of 16 GB. The later build also had other changes.

The peak resident set was 461 to 497 MB for budgets of 427, against 439 to 449 before, when the workspace was partly unused. The program, its tables, plans and held inputs are beside the budgets.

## Idle threads beside deep networks

`secure` with `--key-budget 320MB` still kept 1.0 of 4 threads computing at 30,000 jobs a minute, and completed 47% of the rate with 4 GB. Samples of one worker's leases, ten a second, showed three causes.
A task of a deep network takes 290 to 370 of the 400 MB. It holds them for 0.4 to 0.6 s while its keys arrive, and then computes for 0.2 s.

| Cause | Change |
|---|---|
| Tasks with 50 kB of keys waited for that whole transfer, which has a lower rank | **Overtaking:** a load of at most a quarter of the size goes first, until the larger one has yielded its own size |
| The next such task blocked all smaller ones, although their end would not have let it start | Backfill: they may pass it while an earlier large task holds memory |
| The workspace is reserved during the transfer | Preload: the keys are loaded and released before the reservation |

One worker had 4 cores of its own and three tenants, at 9,000 jobs a minute for 10 s. The other nodes shared a machine with a load average of 120 to 200, so **the runs are noisy**, and the two series do not compare.
The settings alternated. The figures are completed jobs a minute.

| Setting | First series | Second series |
|---|---|---|
| None | 3,033, 3,231, 2,848, 2,638 | 1,345, 1,431, 1,441 |
| **Overtaking** | | 1,738, 1,576, 1,547 |
| Backfill | 1,997, 3,062, 1,559 | |
| Overtaking and backfill | 3,757, 3,852, 2,398, 3,029 | 1,584, 1,393, 1,595 |
| All three | 4,152, 3,014, 2,732, 3,045 | |
| Overtaking, backfill and preload with a workspace of 4 GB | 3,854, 4,196 | |

Overtaking was kept, for about 15%, and `SharedBudgetTest.ASmallKeyOvertakesAMuchLargerLoad` fails without it. It can double the time of a large load.
The other two end the idleness in their unit tests, but added nothing, and backfill alone lost. The guess is that each large task then evicts more of the small ones' keys and checks. [The patch](../prototypes/preload-large-tasks-keys.patch) has both.
**Threads still idle**, as `SharedBudgetTest.KnownIssueAThreadIdlesWhileALargeTaskWaitsForAnother` shows, and the ratio of 47% was not measured again.
The next thing to try is in the scheduler: send a worker several tasks of one deep network in a row, so that one transfer and one encoding serve them all.

## What stands in the way

- The checks: a fifth to a third of the arithmetic runs once, against 0.56 to 0.8 with 4 GB. They do not fit beside four tasks.
- Merging reaches 1.5 jobs per task against 2.6. A larger limit did not change that, so the cause is probably that the merged plans' further keys are evicted.
- In `secure`, a deep network's 235 MB of constants exceed half of the memory, and are encoded for every run. Packed constants would be about a third smaller and need kernels of their own. They were not built.
- `crowded` has an explicit workspace, so only the step figures, the competition and the overtaking apply to it. The capacity simulator models none of them.
- With an explicit workspace, bulk tasks still wait for the memory that is reserved for short ones.
