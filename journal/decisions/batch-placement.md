# Forming and placing batches

## The problem

[Merged jobs](merging.md) are several times cheaper, but only if they meet in a queue, on a worker that has the merged plan's keys. The scheduler
sent each job by itself, charged it as a lone job, and kept queues as short as it could.

Unless a row says otherwise, figures are from `keylease bench simulate` with seed 1, or from the scheduler's simulated tests. They use the plans' estimates.

## What a batch is

| Option | Verdict |
|---|---|
| One task message with a list of members | Every message, retry, cancellation and result would need a second form |
| The worker merges whatever waits in its own queue | It reserves memory before it computes, so it would have to hold many unreserved inputs, and the scheduler could not choose by keys |
| **Each member is an ordinary task, with the identifier of the first** | Only the worker's load counts a batch once. Cancellation, hedging, placements for gateways and usage are unchanged |

The worker repeats the scheduler's packing, so no position travels in a message. It reserves the batch's memory before it fetches. After one input has arrived, the next
may take as long as all so far, and at least 0.2 s. A member that gets no result runs alone, which also confirms its error. After a crash the members never merge again. After
a transient error they do, or one store outage would make a whole backlog several times dearer.

The client sets `allows_merging`, so a caller of the gRPC interface that knows nothing of merged results never gets one. The gateway writes a hash of the certificate's serial
into the header. Passing the certificate from the shard to the scheduler was rejected: it would be lost at a takeover, exactly when there is a backlog.

## No timer

A calculation before the implementation, with one queue, gave these worker core-ms and p99:

| Jobs a minute | No wait | 50 ms | 1 s | 5 s |
|---|---|---|---|---|
| 2,000 | 22.8, 0.13 s | 19.6, 0.20 s | 16.7, 1.2 s | 13.5, 5.2 s |
| 500,000, near saturation | 9.6, 1.0 s | 9.6, 1.0 s | 9.0, 1.7 s | 8.8, 5.7 s |

A wait saves only idle time. So a batch forms when its first job is dispatched.

## Fair queueing prevented merging

**That calculation's one queue was a wrong guess.** Fair queueing serves every flow below its share at once. At saturation the hottest tenant's deep networks waited 10 s,
while the median job took 40 ms and ran alone. The fix lets a partial batch **yield**: it competes for a worker after all other work, until it is full or its first job has waited 25
times its own compute time, and at most 1 s with that time. It yields only if another job is expected meanwhile, and never to an idle core.

| `secure`, highest rate | Thousand jobs a minute | Jobs per task | p50 |
|---|---|---|---|
| `merging=off` | 31.4 | 1.0 | 40 ms |
| Merging in the order of ranks | 34.8 | 1.1 | 41 ms |
| **Partial batches yield for 25 compute times** | **48.8** | 1.7 | 149 ms |
| For 50 | 50.2 | 1.8 | 163 ms |

At 50,000, a limit of 4 s and `fair_queueing=off` both gave the same 1.8 jobs per task, so the merged plans' costs are now the limit. On a real cluster of four overloaded cores, all
3,267 results were right, with 5.3 risk scores and 1.5 deep networks per task.

The cost is that another tenant's backlog can delay a mergeable job by that time. 50 was rejected because 0.75 s exceeds the limit of the scale models. Yielding only to the
same tenant's backlog was rejected without a prototype: only the hottest tenant has one.

With yielding alone, a test's backlog still waited 18 s, because its keys never reached the workers that ran the partial batches. Threads with such a batch now count as idle for replication.

## How far ahead

A worker had two tasks per thread. Behind long tasks, a partial batch now waits for a free thread instead. For Framingham scores of one record from 16 tenants, at 6,000 a minute on 16 cores:

| Tasks per thread | p99 | Jobs per task |
|---|---|---|
| 2 | 2.04 s | 2.5 |
| 1.25, or 1, for every task | 1.42 s, 1.18 s | 2.7, 2.8 |
| **1 for a partial batch behind long tasks** | 1.36 s | 2.8 |

A limit for every task would keep a short job from preempting long ones. At 20,000 a minute, p99 was 1.03 s with 8.8 jobs per task. Without merging, 6,000 is an overload.

## Charges

A job is charged when it arrives, and its cost is known when its batch forms. Six tenants offered six times what four cores can run alone:

| Charge | Longest latency: `schedule` | Baselines |
|---|---|---|
| What the plan's jobs have lately cost | 6.1 s | 5.6 to 19.4 s |
| Also a refund at dispatch, which lowers the rank of the queue's first job | 1.0 s | 5.6 to 23.6 s |
| **Also, a new job never ranks before a queued one** | 0.9 s | 1.0 to 2.9 s |

A burst after a quiet period is charged as lone jobs, here 27 times too much, and kept those ranks. After a refund, later jobs overtook the uncorrected ones. Predicting the cost
from the queue's length was rejected without a prototype: a tenant whose jobs then failed to merge would get 30 shares. The admission limit uses the same charges.

## Keys and checks

Each merged plan whose keys exceed those of the first stage group is a working set without a queue. A worker that lacks it runs the best batch that it can. The time that this wastes, and
what the waiting jobs would save, pay for the transfer and its evictions, as for a further copy. The set's value to a worker is the time that it saves.  A scenario's key budget comes from the plans without merging.

**I expected that rule to suffice in a crowded pool, and it did not.** p99 in `crowded`, for seeds 1 and 2; "collapse" means refusals beside idle cores:

| Plans, and rule | 90,000 | 97,000 | 100,000 |
|---|---|---|---|
| Compiled without merging | | 6.9, 5.8 s | 7.8 s |
| Compiled for merging, with `merging=off` | 9.2, 8.3 s | | 25, 25 s |
| The rule above | | | Collapse twice |
| Its transfer priced at 1 / (1 - the fraction of workers that receive keys) | Collapse, 9.3 s | | Collapse, 11.7 s |
| Also, a miss passes the transfer of a set four times as large | | 20.4, 11.2 s | |
| Also, merge keys load beside other transfers | 15.4, 10.2 s | 13.0, 11.4 s | |
| No merge keys, and up to four waiting tasks go to one worker; no passing | | 14.1, 10.2 s | |

In the collapse, about 600 sets waited for each worker's one miss at a time, and 534 risk scores waited 50 s for 25 MB. Letting small misses pass ended that in every run; letting large ones
pass did not. It costs the plans without merging a little: 8.6 and 6.1 s at 97,000. `starved-seeded` had 0.20 and 0.18 s at 220,000, and `scarce` 48 ms at 240,000, against 47 with `merging=off`.

**Chosen:** small misses pass, and while over a quarter of the workers receive keys, none loads merge keys and waiting tasks go in fours. That combination has not been simulated in `crowded`.

**`crowded` is about a tenth slower than without merging, and placement has not recovered that.** A deep network that can merge takes 9% longer alone, and reads 308 MB of seeded keys instead of 262.
`merge_jobs` false in the circuit restores the earlier plan.

A worker needs about five runs' extra time until it has a plan's linear check, which outlives the keys.

| The check's cost | `starved-seeded` at 220,000: p99 with three seeds | `crowded` at 100,000, without merging |
|---|---|---|
| Ignored | 29.4, 0.20 and 0.23 s | 8.8, 6.4 and 6.7 s |
| Counts in where and when a copy is added | 0.25, 0.20 and 0.26 s | 8.8, 5.9 and 6.3 s |
| **Counts only in where** | 0.27, 0.21 and 0.25 s | |

The second row delayed the replacement of a slow worker, and failed that test. `long-tail` was the same with the first two. The gain rests on one seed. The scheduler does not model
the checks' memory: a worker evicts them by itself, and its next report shows two runs.

## Baselines

They bind a task on arrival, which leaves no queue. So a mergeable task waits in the scheduler until the worker of their choice needs work, and its queue counts in the backlogs of the workers
with its keys. They share the packing, the yielding and the rule for keys. Waiting for the chosen worker alone left up to half of the cores idle, so any holder that needs work takes the batch.
In `secure` at 46,000, p99 is then 2.0 s for `schedule`, 2.6 s for `bounded-hash-slices`, and 53 s for `least-loaded-holder`, whose cause is unknown.

## The scheduler's cost

A loop of admission, dispatch and two reports for tiny jobs of 40 tenants, on 16 and on 1,000 workers, took 4 to 11 µs per job on a busy machine, with glibc's allocator. Inline vectors, keys that
point into the job and reused lookup strings cut its allocations from 64 to 51 per job. The change in time was within the noise. Most of the rest are the protobuf messages, whose strings take two each.

## The simulator

It now runs batches, counts two runs until a worker's third task and 1.1 afterward, and draws the benchmark's record counts. It never evicts a check. Compiling each batch class for all 160 tenants of
`crowded` took over 35 core-minutes, so it compiles 20 tenants and repeats their sizes.

[saturation.md](saturation.md) continues this entry. It replaces the rule for merge keys in a crowded pool, and the simulator's model of checks.

## Rules in 0.5.0

A worker that needs work gets a plan's first queued job and then the widest later ones that fit in its ciphertexts. Batches grow only while cores are scarce:
a partial batch that expects more jobs yields to other work for up to 25 times a task's compute time. That is at most 1 s, or up to 2.5 s
if full batches wait as long. The members have one tenant, generation, plan and client certificate, and one ciphertext per input each.
Statistics of a batch, published outputs and the jobs of a client with `merge_jobs` false run alone.

| Event | Response |
|---|---|
| A worker lacks the further keys of a merged plan | It uses a smaller one, or none. It loads them once that has wasted more time than their transfer and its evictions cost |
| A member's input is corrupt, missing or late | That job runs alone |
| A member is cancelled | The others continue |
| The merged computation fails, or its worker crashes | All members run alone. After a hardware fault, the scheduler places them again |

Each member is charged an equal part of the batch's time, in its tenant's usage and in its fair share. Open work counts what a plan's jobs have lately cost.
