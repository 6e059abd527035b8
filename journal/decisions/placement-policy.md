# The placement policy

This is the first version. [scarce-keys.md](scarce-keys.md) and
[tail-latency.md](tail-latency.md) continue it.

## Problem

A deep job reads about 100 MB of key slices. Fetching them takes 0.2 s of a core, several times the
job itself, and the p99 limit is 0.6 s. A policy that moves keys whenever a queue is long collapses:
the transfers lengthen the queues. In the simulator `bounded-hash-slices` at 72,000 jobs a minute
spent 37% of the pool on transfers and its backlog grew without bound. `schedule` spent under 1%.

## Choice

Tasks wait centrally, per working set, and keys move by a rent-or-buy rule: a copy is added when the
core time that idled while its tasks waited exceeds a multiple of the copy's cost. A saturated pool
has no idle time and so starts no optional transfers. A per-task comparison of delay and transfer
time was rejected on paper for the reason above; it was not built.

The multiple, in simulated `starved` (three seeds): 0.6 collapsed at 48,000 (p99 1.1 to 3.7 s,
against 0.64 to 0.70 s for 1.5). The highest rates were 45.7 to 46.6 thousand for 1.5, 44.1 to 46.6
for 4 and 42.3 to 44.1 for 10. I chose 2, away from the collapse.

## Wrong guesses

- **Ranks in real time.** The first rank was the estimated finish time under fair sharing. A tenant
  that arrived first kept ranks computed for an empty pool: with weights 1 and 3, the heavier tenant
  finished last. Ranks are now in virtual time.
- **Virtual time followed a noisy tenant's finished work.** Its cheap tasks ran ahead on every worker
  while its deep ones lagged, and those then outranked everyone. A 10 s live run passed (0.47 s), but
  over 65 simulated seconds the other tenants' p99 was 4.0 to 9.6 s. Virtual time now stops at the
  oldest open task: 0.51, 0.57 and 0.73 s, so one seed of three still misses the limit.
- **Fixed costs.** Plans underestimated compute five to six times on a machine without AVX-512, and
  on 13 machines with 2 ms round trips, tasks queued in the coordinator while cores had capacity.
  Compute, transfer and dispatch times are now learned.
- **Eviction by frequency alone** lost to LRU: 59% against 54% of the pool computing, and p99 0.57
  against 0.46 s (one seed). It evicted what had just been loaded. The last use now counts as 100
  uses for half a second, after which the two are equal.
- **Hedging without backoff** could restart a slow part forever. Found by reading; there is a test.
- **Cuts ignored the workspace.** A split job keeps every crossing value, so a small workspace
  refused a job that streaming could run.

## Tail latency when keys are scarce

The jobs that miss set the p99. Simulated `starved` at 48,000, p99 of three seeds, each change alone:

| Change | p99, s |
|---|---|
| None | 0.64, 0.65, 0.70 |
| A worker that receives keys takes only tasks that no other can | 0.58, 0.58, 0.83 |
| A queue lags after 0.3 s instead of 0.1 s | 0.54, 0.57, 0.91 |
| Utilization weight 6 instead of 2 (0.3: 0.70 to 0.76) | 0.57, 0.62, 0.64 |
| Backlog weight 4 instead of 1 (0.3: 0.66 to 1.50) | 0.53, 0.62, 0.63 |

I took all four at intermediate values. The highest rate rose from 45.7-46.6 to 48.0-49.4 thousand,
on other seeds. The live `starved` figures (1.57, 1.57 and 1.53 times `bounded-hash-slices`) predate
this change. The target of 2 was missed there.

## Tuning the baselines

Simulated highest rates in thousands, compute factor 3. With load counted in tasks (factor 2.5, one
seed), `bounded-hash-slices` ranged from 11 to 64 with the minimum bound, so load is now estimated
time, which is far less sensitive.

| `bounded-hash-slices` | `scarce` | `starved` |
|---|---|---|
| Load factor 1.05 | 46.6 to 49.4 | 24.7 to 25.4 |
| 1.25 (chosen then; see [baseline-tuning.md](baseline-tuning.md)), minimum backlog 0.02 to 0.15 s | 53.1 to 55.0 | 25.1 to 26.5 |
| 1.25, minimum backlog 0.4 s | 50.5 to 51.4 | 24.3 to 26.0 |
| 2.5, minimum backlog 0.02 to 0.15 s | 45.5 to 46.3 | 20.6 to 22.7 |

`bounded-hash` gave 6.3 to 9.2 in `scarce` on two seeds under every setting, and at most 2.2 on the
third, where the search fell into rates at which first uses exceed 1% of the jobs. `pinned` was
better with one worker per tenant (6.8, 9.2) than with two (6.5, 6.6).

## Why 5 times was missed

Live, in 8 s runs without a hot-set shift, `schedule` passed 64,000 to 72,000 jobs a minute and
`bounded-hash` 19,000. An earlier series on one seed gave 63,000 to 71,000 against at least 16,000
(one of its three `bounded-hash` runs timed out during set-up or measurement and has no figure).
Placement has little left to gain: it moves under 3 kB of keys per job and is within one step of the
ceiling, on AVX2 kernels. The baseline improved more than I expected. An early version had p99 1.08 s
at 2,000 jobs a minute; after its bound was measured in time and the worker's transfers became
cheaper, it passed nine times that rate. I did not separate those causes.

## The rules in 0.4.0

1. **Groups.** A plan's stages are merged into groups, and a group's key slices are its *working set*. A plan
   that takes more than about a quarter of a worker's key budget is split, if the tasks on both sides fit the
   workspace.
2. **Late binding.** A ready group waits in its working set's queue until a worker that holds the keys is
   about to need work. The task includes the later groups whose keys that worker holds too.
3. **Loading.** If no worker holds the keys, the one with the lowest cost fetches them: transfer time,
   backlog, utilization, and the later misses that its evictions cause. A load waits rather than evict keys
   that an earlier task needs. The scheduler names the victims, and names an idle peer as the source if there
   is one. A worker loads for one miss at a time, and first serves the tasks that wait for its resident keys. So
   when keys are scarce, cold tenants take turns, and one transfer serves all that a tenant has queued.
4. **Copies.** While tasks wait and other workers idle, the wasted core time accumulates. When it exceeds
   twice the cost of a copy, one is added. A copy that is no
   longer needed is evicted first.
5. **Order.** Tasks are served by weighted fair queueing. Ordinary bursts are served in order of arrival, and
   a short task overtakes a long one. A task also overtakes another tenant's backlog on a worker, at the next
   stage boundary. A tenant's jobs queue by size class, so a small one neither waits for a huge one nor is
   refused beside it.
6. **Generations.** The working sets that a tenant is using are loaded under its new keys before the
   generation goes live, on idle workers and on at most a quarter of the pool at a time.

Compute, transfer and message times are learned from the workers' reports, and so is each worker's speed: a task
prefers a fast worker, and a slow one gets less work in advance.

| Event | Response |
|---|---|
| A worker or an intermediate value is lost | The affected parts run again |
| A worker makes no progress for 0.25 s plus three times its estimated work | Its tasks also run elsewhere; the first result wins |
| A worker computes or transfers five times slower than the pool | The same, and it gets no work for 3 to 24 s. At most an eighth of the pool is treated so |
| A store or peer is unavailable | Retries with backoff, until the deadline or 1,000 attempts |
| Every store group is full | Four attempts in 14 s, then `DISK_FULL` |
| A part is present at four worker crashes | `ATTEMPTS_EXHAUSTED`; after two it runs apart from other suspects. An orderly stop is no crash |
| Open work exceeds 30 s of the pool, or half the limit of 8,192 + 128 jobs per core | `OVERLOADED` for the tenants above their weighted share |
| No worker has room for both one stage's keys and the workspace of the job's largest part | The job is refused with `EXCEEDS_BUDGET` |
| The workers that are large enough for an accepted job are drained or gone | Smaller workers stream its keys if they can. Otherwise it waits, and fails with `EXCEEDS_BUDGET` once they have been gone for 2 minutes |

## Rules in 0.5.0

The scheduler is a state machine without I/O, so the coordinator and the capacity simulator run the same code. It merges
a plan's stages into groups whose keys fit about a quarter of a worker's budget, and learns all costs from the workers'
reports.

1. A ready task waits until a worker that holds its keys is about to need work.
2. If no worker holds them, the cheapest one loads them, counting transfer time, backlog and the later misses that its
   evictions cause. When keys are scarce, tenants take turns, and one transfer serves all of a tenant's queued jobs.
3. While tasks wait and other workers idle or run partial batches, the scheduler sums the wasted time. Once that exceeds twice the cost of
   copying the keys, it adds a copy. A copy that only serves fairness must also pay for its constants and checks.

| Event | Response |
|---|---|
| A worker is lost, stalls or is five times slower than the others | Its tasks run elsewhere, and the first result wins |
| A worker loses a job's intermediate values, or is cut off from other workers or the stores | The job avoids that worker. It fails with `ATTEMPTS_EXHAUSTED` if only a worker that cannot keep values is left |
| A worker has reached no quorum of a store group for 3 s | It gets no tasks while a worker that can replace it reaches that group |
| The stores are unavailable | Accepted jobs wait until their own timeouts. A part that has failed twice tries other workers, one key transfer at a time, until any such part succeeds |
| A part is present at four worker crashes | Its job fails with `ATTEMPTS_EXHAUSTED`. From the second on, it waits 0.8 s before it runs again |
| A task of over 3 s holds much of a worker's memory | Tasks that do not fit beside it go elsewhere. Such tasks may crowd only the workers that short tasks can spare, or a quarter of all |
| The scheduler's loop has been overloaded for about a second | Above 384 open jobs plus 8 per thread, tenants above their share get `OVERLOADED` |
| Open work exceeds 30 s of all workers | Tenants above their share get `OVERLOADED` |
| No worker fits one stage's keys and workspace | The job gets `EXCEEDS_BUDGET`, or `UNAVAILABLE` for 2 minutes after such a worker has left, and in a new leader's first 10 s |

## Against the strongest baseline

Before merged jobs, in `keylease bench simulate`, with one seed and stores that send 4 GB/s, `schedule` sustained 3.4 times the rate of the strongest baseline in `crowded`, 1.23 times in `starved-seeded`, and the same rate in `scarce`. No baseline was run on separate machines.

At efa6075d, one seed gave 156,000 against 103,000 for `least-loaded-holder` in `starved-seeded`, and 351,000 against 321,000 in `scarce`. Both searches of `crowded` exceeded my time limit.
