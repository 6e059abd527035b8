# A saturated pool

## The problem

With [merged jobs](merging.md), `secure` reached 2.9 times the rate of b65e0cf8. At that rate a task held 1.7 jobs and p50 was 0.4 s, against a limit of 10 s for p99. The guess was that probes failed
on a tail long before the workers were full, and that full batches would give far more.

**That guess was mostly wrong.** 22,400 jobs a minute at 43 core-ms are 16.05 of the 16 cores. The mean of 1.7 hides that 45% of the jobs never merge.

## Where the time went

`secure` at 60e79a19 on 32 AMD EPYC vCPUs without IFMA, from empty caches, with 24 s of warm-up and 16 s measured. These are single runs, and the host withheld about 8% of the CPU time, so the capacity was about 20,000.
Times are means in seconds of the verified jobs at 28,000 offered. "Outside" is the client's window, the gateway and the network.

| Jobs | p50 | Jobs per task | Core-ms per job | Outside | Scheduler | Worker's queue | Keys and input | Store |
|---|---|---|---|---|---|---|---|---|
| Deep networks | Unfinished | 1.7 | 464 | 2.0 | 9.1 | 0.64 | 0.05 | 0.13 |
| Risk scores | 7.7 | 6.7 | 29 | 2.1 | 2.2 | 0.17 | 0.03 | 0.12 |
| Those of the hottest tenant | Unfinished | 16 | 19 | 15.2 | 5.4 | 0.43 | 0.03 | 0.14 |
| Those of the coldest | 1.2 | 2.5 | 45 | 0.2 | 0.7 | 0.02 | 0.01 | 0.11 |
| Matrix products | 6.3 | 1.0 | 18 | 0.7 | 1.5 | 0.09 | 0.01 | 0.11 |

| Seconds since the start | 0 to 8 | 8 to 16 | 16 to 24 | 24 to 32 | 32 to 40 |
|---|---|---|---|---|---|
| Busy worker cores, of 16 | 15.0 | 15.9 | 15.6 | 15.6 | 15.5 |
| Arithmetic under a linear check | 0.30 | 0.34 | 0.68 | 0.75 | 0.81 |
| Thousand jobs a minute completed | 17.0 | 11.6 | 18.5 | 19.7 | 18.9 |
| Keys fetched, GB | 2.5 | 1.4 | 0.5 | 0.7 | 0.4 |

The workers never waited. The slowest 1% were deep networks that waited for a core, since fair queueing puts a pool's whole deficit on the flows above their share. Key loads, the driver and the stores were not the cause.
On 20 separate workers, `full-size` showed the same at 130,000 a minute, with 0.62 of the arithmetic under a check. So only less work per job helps, and the scheduler wasted it in two ways:

- **Copies that add no capacity.** A copy of a deep network costs 0.7 core-s to transfer, which the scheduler counted, and about 4 for constants, second runs and check builds, which it did not. Every waiting queue also counted the same busy threads as its own waste.
- **Partial batches of cold tenants.** A deep network yielded for at most 1 s less its own time, and a queue counted as full once its widths added up to a ciphertext, whether or not they packed.

By the plans' estimates with the real ring, full batches under checks allow 77,000 a minute at the simulator's default costs. The scheduler reached 56,600.

## The simulator

It never evicted a check, and a check existed as soon as its third task arrived. It now shares the worker's `CheckUseCounter`, runs tasks twice while a build is in progress, and keeps checks and constants in one LRU cache of half the workspace plus
the free key budget. A check takes 0.95 MB per estimated core-ms (measured: 0.90 to 1.08), and a constant's two encodings 5 ns per byte. The next section's runs charged 8.

## Options

p99 in seconds in the simulator. `secure` runs at 60,000 a minute for 15 + 45 s from empty caches, with four seeds. `full-size` runs at 300,000 for 20 + 30 s. All rows have the longer yielding of the next table.

| When a copy is added while no thread is idle | `secure` | `full-size` | Verdict |
|---|---|---|---|
| As before | 16 to 21 at 62,000 | 24, with 33,000 refusals | |
| All waste also pays for the warm-up | 10 to 16 | 11 | Too few copies: a backlog stayed on its workers while the others ran partial batches |
| Only threads that run partial batches count in full | 4.6 to 14 | 7.6 | |
| The others pay ten times the warm-up | 5.5 to 10 | 5.6 | A tenant beside another's backlog then got its copies late |
| The others count once a task has waited half the warm-up | 8.9 to 18 | Collapse | In an overload every task is old |
| The others count if demand exceeds 70% of the copies' cores | 8.8 to 14 | 6.5 | |
| Waiting sets share the busy threads; no warm-up | 5.0 to 14 | 11, 4.4 | |
| **They share them, and those of other backlogs also pay for the warm-up** | 5.5 to 10 | 6.0, 4.3 | Chosen |

The warm-up is measured, as the ratio of unchecked to checked tasks, so it vanishes where checks gain nothing. Idle threads still pay for the transfer alone: counting the warm-up there changed nothing beyond the noise.

| Batches, in warm `secure` at 66,000 | p99, four seeds | At 45,000 | Verdict |
|---|---|---|---|
| The next two rows together | 1.7 to 3.0 | 0.86, 1.04 | |
| Without **yielding for as long as full batches wait, up to 2.5 s** | 2.0 to 12 | 0.99, 1.10 | Limits of 2 and 4 s gave the same as 2.5 |
| Without **fullness by the actual packing** | 2.1 to 5.8 | 1.03, 0.97 | |
| **Also, a partial batch is at most one of a quarter as many spare tasks as threads** | 0.95 to 4.2 | 0.43, 0.42 | Chosen. With no spare task: 0.94 to 8.9 |
| That limit for long tasks only | 13 to 33 | 1.03, 0.89 | Partial batches of short jobs took their turns |
| **For both**, at 68,000 | 1.4 to 11, against 2.2 to 24 | | Chosen. A waiting task also holds its constants and check in the workspace |
| The fullest or the cheapest partial batch goes first, instead of the oldest | 1.5 to 5.1 | 0.7 to 1.1 | No gain |
| A check is built once three jobs have used the plan, or at the first task if the scheduler expects three | | | From empty caches, 0.94 of `full-size` ran under a check instead of 0.91, but p99 was the same. Not built |

Only full batches of mergeable jobs lengthen the yielding, so a nightly batch does not delay small jobs any further. The simulated highest rate of `secure` rose from 56,600 to 64,900, as a mean of three seeds, that of `scarce` from 343,000 to
348,000, and that of `starved` from 196,000 to 199,000. `noisy-tenant` and `cold-start` were unchanged.

## A slow worker's return

With fewer tasks ahead, the test of a slow link failed at 2.2 s. It had passed by luck: with the fault 2 s later, the old scheduler took 3.9 s. After its probation, the worker got a full load at once, and its first result, which shows the
delay, came last. It now gets one task at a time until its first result, for at most 1 s.

## A crowded pool

`crowded` merged nothing: 1.01 jobs per task with queues of seconds. Its small key budget cut the deep network into groups, while a batch runs all stages on one worker. So the whole plan counted as further keys, which no worker loads while misses
queue. These are simulated runs of 15 to 20 s of warm-up and 25 to 30 s from empty caches, with one seed.

| At 100,000 a minute | p99 | Deep jobs per task | Core-ms per deep job | Verdict |
|---|---|---|---|---|
| As before; at 70,000 it had 7.0 s | Refusals | 1.1 | 336 | |
| **A plan that merges is not cut while it fits half the key budget** | 11.0 | 2.4 | 264 | Chosen. `starved` is unchanged |
| Also, merge keys load while misses queue, at one or three times their price | 10.6, 10.8 | 2.3 | 268 | Risk scores merged 1.6 to a task, and their checks cost most of what that saved |
| **Also, they load, and every copy then pays for its warm-up** | 9.2, 8.7 | 2.4 | 255 | Chosen. These two seeds ran for 30 + 65 s, where the second row had 11.4 and 11.0 |
| Also, a miss does not yield to partial batches | 10.0, 8.4 | 2.6 | 253 | Twice the p50 |
| The second row, and no check is built on a copy younger than 5 or 15 s | 11.1, 11.5 | | 265, 254 | The risk scores lost their checks |
| The second row, and a miss prefers the worker that ran it last | 10.9 | 2.4 | 265 | |
| It also waits for that worker for 3 or 8 encoding times | 11.3, 11.5 | 2.4 | 270 | The constants were gone anyway |

A warm, full task would take 70 core-ms per deep job. **What stands in the way is the workspace, not the keys.** A deep network has 235 MB of constants, whose encoding takes twice as long as the transfer of its keys. A worker's eight
tenants need about 4 GB for constants and checks, and it can cache 2. Only half of the arithmetic ran under a check. With `merging=off`, p99 was 33 s.

Keys that have become idle keep their place before the victim cache. In `full-size` that did not matter within four minutes: ten times the key budget gave the same result.

## The scheduler's time

On separate machines its loop was 80% busy at 190,000 jobs a minute, much of it in eviction forecasts. Each key that arrived invalidated its worker's forecast, and each waiting set asked for up to 24 forecasts in every tick. A forecast now lasts until a copy is
complete, and a set that cannot pay for the cheapest transfer asks for none. A whole simulation of `crowded` then took 7.5 core-s instead of 9.8, and one of `full-size` 8.9 instead of 10.2, or 65 µs per job with the simulated workers.

## On a cluster

`secure` with these changes, the real ring and the lazy key products, on 32 Zen 3 vCPUs without IFMA. One cluster ran these rates in turn, for 6 + 18 s each. No result was wrong.

| Offered | p50 | p99 | Worker core-ms per job | Under a check | Deep jobs per task | Risk scores per task |
|---|---|---|---|---|---|---|
| 22,000, from empty caches | 2.0 | 17.6 | 50.2 | 0.68 | 3.1 | 10.2 |
| 38,000 | 1.1 | 9.8 | 28.6 | 0.96 | 3.0 | 12.4 |
| 48,000 | 1.5 | 16.8 | 27.2 | 0.99 | 2.7 | 13.3 |
| 56,000 | 3.5 | Unfinished | 26.6 | 1.00 | 2.8 | 13.7 |

Warm, the simulator with `--compute-factor 3`, which was not fitted to this, found highest rates of 36,100 and 37,200. The scheduler's part was not measured by itself on a cluster.

**What stands in the way is now arithmetic.** Of 27 core-ms, deep networks take 15.7, risk scores 6.6 and matrix products 3.8. Six times the old rate needs 20.

- A quarter of the deep jobs take 66 of 128 record indices, with their known answer, so no packing exceeds about 3 jobs per task.
- Risk scores at 16 per task would save about 1 core-ms.
- Key products take 25% of the workers' cycles, and NTTs about 30%. A deep task takes 445 ms, and twice as long beside 15 others as alone.

**Empty caches cost about 10 s of the whole pool**, for keys, constants, checks and the first use of 20 GB of memory. A cold pool therefore misses the limit at 60% of its warm rate.

## The highest rate

Three alternating searches of `secure` on the same kind of machine, with probes of 8 + 20 s and steps of 12%, from 7,000 and 22,400. No result was wrong. The idle runs had 600 jobs a minute for 3 + 12 s, from empty caches.

| | Highest rate | Worker core-ms per job | p99 | Idle p50, ms | Idle p50 of deep networks, ms |
|---|---|---|---|---|---|
| b65e0cf8 | 7,840; 7,840; 7,840 | 129; 123; 128 | 8.0; 7.1; 7.7 | 97; 99; 97 | 680; 640; 644 |
| 25bb72f9 | 35,247; 39,476; 35,247 | 29.0; 25.1; 28.3 | 2.5; 7.9; 1.3 | 64; 75; 62 | 717; 702; 681 |

That is **4.5 times**, and 5.0 in the best search. **The target of 6 is missed.** The gain over the earlier 22,400 is that of the real ring, the kernels and the scheduler together. At least 0.99 of the arithmetic ran under a check, and the
workers' core-ms fill their 16 cores at these rates. At 11,200 a minute from empty caches, p99 was 2.7 to 5.0 s; b65e0cf8 had 1.3 to 3.2 s at 3,500.

## Overload

All tenants but the lightest offered a multiple of their rate after 16 s of warm-up, on the same machine. Each row is one run, from empty caches, and much shorter than the target's five minutes.

| Scenario | Factor | Overload | Thousand jobs a minute completed | Highest rate | The light tenant's p99 |
|---|---|---|---|---|---|
| `secure` at 45,000 | 3 | 36 s | 34.0 | 38 for 24 s; 35 by its core-ms | 4.9 s |
| | 10 | 36 s | 33.6 | | 7.0 s |
| `tiny` at 600,000 | 3 | 24 s | 757 | 600 passed earlier; not searched | 1.0 s |

In `secure` a job still took 27.4 and 28.3 worker core-ms, so overload adds no work, and the rest is the end of the warm-up. In `tiny` the driver fell 16 s behind, so it offered less than the factor says.

## The release

Three alternating searches as above, with steps of 6%, on 32 EPYC vCPUs without IFMA. e54578f7 adds the [fuller tasks](slot-utilization.md), the [pipelined kernels](pipelined-kernels.md) and the [workers' caches](workspace-policy.md). No result was wrong.

| | Highest rate | Completed at it | Worker core-ms per job | p99 | Idle p50, ms |
|---|---|---|---|---|---|
| b65e0cf8 | 6,981; 8,314; 7,397 | 6,158; 7,473; 5,922 | 141; 122; 148 | 9.5; 7.0; 7.9 | 106; 93; 93 |
| e54578f7 | 37,735; 33,584; 40,000 | 36,676; 32,716; 33,940 | 23.9; 27.3; 26.7 | 1.4; 6.3; 4.5 | 59; 68; 84 |

The medians differ by **5.1 times**, and the pairs by 5.4, 4.0 and 5.4. **The target of 6 is missed.** The first search of b65e0cf8 and the first two of e54578f7 failed their first probe, on a nearly cold pool, which caps a search.
The two searches that rose to their limit found 8,314 and 40,000, or 4.8 times. The ranges overlap those of 25bb72f9, so this run alone does not establish the last changes' gain.

What stands in the way is the count of floating-point operations beside a busy sibling thread. The unbuilt options are estimated at 11% for perfect packing, 6% for merged matrix products, 3% for key expansions as doubles and 2% for keys per matrix step.
