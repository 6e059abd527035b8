# Which constants and checks a worker keeps

## Problem

In [`national`](national.md), 40% of the arithmetic ran under a [linear check](linear-check.md), and almost none of the clinical scores. A temporary log of every task
on one worker with five tenants showed that their checks were not evicted: they were never built. One of 9 attempts succeeded.

| Task | Estimated ms | Largest step, MB | Live between steps | Constants | Check |
|---|---|---|---|---|---|
| Framingham | 102 | 126 | 40 | 24 | About 100 |
| NEWS2 | 127 | 90 | 26 | 28 | About 130 |
| CKD-EPI | 151 | 110 | 35 | 41 | 159, of which 48 for remainders |
| XGBoost, one chunk | 52 | 71 | 18 | 108 | 18, of which 14 |

- A build reserved 122 MB for a tape, and counted all three results of each product as dense weights, although two are multiples of the table on all but the dropped primes.
- Each task held its largest step's scratch space from its admission, also while it waited or was preempted.
- Each build that found no memory doubled the uses until the next, for as long as the plan stayed in use.
- An explicit workspace budget turned the [victim cache](victim-cache.md) off. After one worker's outage, `secure` stayed at 77% under checks with 4 GB of key budget free per worker.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Scratch space | Reserving at each step: compute threads would wait for the loop, and tasks that hold live values could deadlock. A charge per thread of the largest step: one bulk task would multiply it | A task holds its live values. The rest of its step joins **one charge for the worst set of steps that the threads can run at once**. Admission stays one decision, and the compute queue is unchanged |
| A build's charge | Charging as it grows, which can fail after the work is done | A pass over the tape finds the dense limbs. Over 2,500 builds in the tests, the checks took 99.8% of that bound |
| Eviction | LRU, which a cycle over more entries than fit defeats | The lowest saved time per byte, with a decay of 10 s. Uses count while an entry is absent too |
| Admission | Only a count of uses | Also, the check must fit beside the recent peak of scratch space and all entries of more than half its value |
| A check's size | 48-bit fractions save a quarter of the remainders, and need another kernel. Floats miss the tolerance of 2^-31 | The dense weights are **bit-packed**, and unpacked limb by limb. The identity and its miss probability are unchanged |
| Room for caches | A smaller pool of idle blocks, which would cost page faults | The victim cache always has the free key budget, and what plans and tables leave of their share: 0.4 of 4 GB |

| Packed check | Estimated ms | MB | Of which remainders |
|---|---|---|---|
| Framingham | 74 | 44 | 18 |
| NEWS2, CKD-EPI, with Chebyshev digits | 16, 18 | 10 | 6 |
| XGBoost, LightGBM | 36, 47 | 17, 22 | 14, 16 |
| Deep network, alone and merged | 105 | 44, 45 | 12 |
| Risk score, alone and for 4 to 16 jobs | 13, 19 to 39 | 10, 24 to 43 | 5, 9 to 14 |

The large plans take 0.4 to 0.6 GB per estimated second, against 0.95 before. The plans changed at the same time, so that is not the gain of packing alone, and the time of unpacking was not measured.
A build's arithmetic is unchanged.

## Bulk tasks

On separate machines, short tasks then waited up to 134 s in one worker's queue, and ReLU jobs took up to 266 s. A network's task cached 1,538 MiB of constants beside a step of 858, so a worker held one of a job's two tasks,
for 40 s. Four such tasks a minute needed 2.7 workers.

| Cause | Change |
|---|---|
| Only 420 MiB of those constants, the bootstraps', are read more than once per run | A task of 3 s per chunk that would take over half the workspace caches only those. Two runs encode the others twice, as the cache did. Two tasks then fit, but [were no faster together](national.md#on-separate-machines-again) on those machines |
| The scheduler counts a task's least memory, and the worker takes its fastest schedule | If only bulk tasks hold memory, a short task takes the schedule that fits beside them |
| A waiting task blocks all later ones | Short tasks overtake one that waits for a bulk task |
| The scheduler tested each short task alone against the bulk tasks | Unchanged: counting the worker's other short tasks too [made the tail longer](national.md#counting-short-tasks-together-made-it-worse) |
| Two tasks at the same step shared one thread while others were idle | They share only when no thread is left for them |

## Results

One worker of 4 threads ran five tenants of `national` without bulk jobs, at 900 jobs a minute for 30 + 60 s. These are single runs on a busy machine, and the plans became cheaper between them, so only the shares of the check compare.

| | Framingham | NEWS2 | CKD-EPI | XGBoost | LightGBM |
|---|---|---|---|---|---|
| Before | 0 | 0 | 0 | 0.92 | 0.96 |
| Shared scratch space, exact builds and values; the same scores | 0.69 | 0.39 | 0.41 | 1.00 | 1.00 |
| Also packing, the catalog's share and Chebyshev digits | 0.94 | 0.83 | 0.97 | 1.00 | 1.00 |

The whole scenario on separate machines had 0.40 of its arithmetic under a check before, 0.68 with the second row and paired grids, and 0.96 with the third. [national](national.md) has its latencies.

## Tried and not kept

The simulator shares `CachePolicy` and the bound on step scratch space. `crowded` ran at 100,000 jobs a minute with two seeds, and `national` with 12.

| Option | `crowded`: p99 in s, and share of the check | `national`: worst tenant's p99 in s, mean and maximum |
|---|---|---|
| **As chosen** | 8.3 to 8.6, 0.52 | 1.07, 1.3 |
| A decay of 30 s, the first guess. Entries outlive their tenant's keys | 9.6 to 10.2, 0.43 | 1.11, 1.8 |
| That, and displacing entries of equal value | 9.6 to 10.6, 0.46 | |
| That decay, and no admission by value | 9.8 to 10.5, 0.51 | |
| That decay, and half the room for scratch space | 9.8 to 10.1, 0.51 | |
| A task prefers a holder that has its check | 8.3 to 8.6, 0.53 | 1.15, 2.1 |
| Evicting a copy also costs half of its constants and check | 7.9 to 8.5, 0.53 | 1.16, 2.0 |
| Short tasks reserve twice their cores instead of 1.5 times | | 1.06, 1.4, but bulk jobs take up to 125 s instead of 55 |

So placement still counts only keys against a worker's memory. In `national` the caches now fit, and in `crowded` the keys move first: each tenant visits many workers, and finds its constants gone. **`crowded` has gained
nothing that the simulator shows.** With LRU and a fixed half of the workspace it gave 8.7 to 9.2 s. These rows still charged 0.95 GB per second for a check, and it was not run on a cluster.

## `long-tail`

Before these changes, `long-tail` ran at 160,000 jobs a minute for 10 + 20 s, three times each, alternately, on 32 AMD EPYC vCPUs. b65e0cf8 completed 110,200 (91,300 to 123,400) with a p99 of 13 to 29 s, at 5.9 worker core-ms
per job. 9d579c04 completed all 157,800 with a p99 of 0.08 s, at 3.4 core-ms and 95% under checks. So rarely used private circuits are no slower.
