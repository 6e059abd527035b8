# Where the slowest jobs' time goes

## The questions for separate machines

One machine cannot hold `national` beside other work, and cannot hold `full-size` or `crowded` at all.

1. How much of `national`'s waits for dispatch did the scheduler's fixes remove, and what do its slowest jobs wait for now? The smallest cluster is its 4 workers, with the other roles on machines of their own.
2. After the work on speed: does `national` meet its limits, also through its faults and with one worker at 60% of its speed?
3. What are the highest rates of `full-size` and `crowded` beside 0.5.0's on the same machines, and what is the tail of `full-size` through six faults at 80% of its rate?

## Before the work on speed: `national`

18 machines with AMD EPYC cores and AVX-512 IFMA: 4 workers of 4 cores, 6 stores of 2, 2 gateways of 3, 2 coordinators of 2, 3 metadata nodes of 1, and a driver of 8. The network was a user-space tunnel.
Other guests took 2% of the workers' time. Each column is one run with seed 11, and all 15,519 results of each were right. The plain runs began with empty caches. In the slow runs that followed them,
a real-time process took 34% of each core of one worker; it was meant to take 40%.

| | 0.5.0 | With the scheduler's fixes, e745cd1b | 0.5.0, one slow worker | e745cd1b, one slow worker |
|---|---|---|---|---|
| p50, ms | 73 | 64 | 89 | 70 |
| The worst tenant's p99, limit 2 s or 4 s | 2.3 | 1.7 | 11.4 | 1.7 |
| The slowest batch, limit 120 s | 213 | 180 | 220 | 200 |
| A network's mean wait for dispatch, s | 84 | 70 | 76 | 83 |
| Its two tasks' mean computing, s | 122 | 103 | 120 | 131 |
| Worker core-ms per job | 173 | 155 | 172 | 171 |

| e745cd1b, ms | Typical | Slowest 1% |
|---|---|---|
| Waiting for dispatch | 0 | 118 |
| Fetching keys and inputs | 5 | 206 |
| Waiting in the worker | 2 | **1,768** |
| Computing | 15 | **1,332** |
| Storing the result | 9 | 78 |
| The driver, the client's link and the commit | 33 | 24 |

A job's phases add up over its tasks, so they can exceed its latency. Half of the workers had their last small result 119.3 s after the measurement began, and all at 120.0 s. The last batch ended about 100 s later, which is the long tail.

| e745cd1b, median % of a role's cores | The program | Tunnel and interrupts | Idle | Other guests |
|---|---|---|---|---|
| Worker | 52 | 3 | **41** | 2 |
| Gateway | 8 | 8 | 72 | 8 |
| Store | 5 | 5 | 84, and 1 for the disk | 2 |
| Coordinator | 5 | 3 | 90 | 1 |

**The limit.** A network's job had 103 s of computing, and one worker's four threads could end that in 26 s. The slowest took 7 times as long.

**Why the last were last.** 94% of the slowest small jobs were boosting jobs, which are a quarter of all jobs: they had more work, and waited in one worker's queue. The batches waited for a worker's memory while 41% of the cores were idle.
So the scheduler's fixes account for the small jobs' limit, narrowly, but not for the batches'. Networks need less work and more threads per task, and boosting needs less work per record.

## After it

83 other machines, with AVX2 only and about half the speed. 18 ran `national` as above. 65 ran `full-size` and `crowded`: 20 workers and 10 gateways of 4 cores, 24 stores of 2, 2 coordinators of 4, 3 metadata nodes of 2,
and 6 drivers of 8. The two builds took turns on the same machines, each with its own data. "New" is ee89378f. Each column or row is one run, with seed 11 unless it says otherwise. No result was wrong.

### `national`

The key budget follows the plans' keys: 1,238 MB for 0.5.0, and 1,172 MB for the new plans. The slow worker's real-time process was set to 46% of each core; in the first series it took 0.85 of its setting.

| | 0.5.0 | New | 0.5.0, one slow worker | New, one slow worker | New, with the faults |
|---|---|---|---|---|---|
| Completed a minute | 4,550 | All | 3,590 | All | All |
| p50, ms | 142 | 74 | 168 | 74 | 88 |
| The worst tenant's p99, limit 2 s or 4 s | 46 | **1.6** | 145 | **1.3** | **1.3** |
| The slowest batch, limit 120 s | 353 | **69** | 355 | **113** | **79** |
| Worker core-ms per job | 346 | 133 | 319 | 129 | 132 |

The plain runs began with empty caches, and the others followed them warm. The driver cannot signal a remote node, so the faults were the scenario's rotation and a SIGKILL by a script, of the worker that had run most jobs in the plain run.
With seed 12, from empty caches, 0.5.0 had 6.6 s and 243 s at 303 core-ms, and the new build 1.3 s and 74 s at 141.

| New, ms | Typical | Slowest 1% |
|---|---|---|
| Waiting for dispatch | 0 | 226 |
| Fetching keys and inputs | 3 | 47 |
| Waiting in the worker | 3 | 309 |
| Computing | 19 | **547** |
| Storing the result | 11 | 22 |
| The driver, the client's link and the commit | 36 | 84 |

Half of the workers had their last small result at 119.4 s, all at 120.0 s, and the last batch ended about 30 s later. The program had 64% of the workers' cores, the tunnel and interrupts 3%, and 30% were idle. No other role's machines were less than 55% idle.
Half of the slowest small jobs were Framingham scores, which take 217 ms each. A network waited 12 s for dispatch, and its two tasks 17 s in their worker and computed for 45 s.
Its 190 core-seconds [on such cores](segment-checks.md#results) need 48 s of one worker, so the slowest took 1.4 times the least time.

The changes were not run one by one here. f142c166, which had the [ordered grid](ordered-grid.md) but neither the [segment checks](segment-checks.md) nor the last rules for bulk tasks, gave 2.1 s and 165 s.

### `full-size`

| Offered a minute | Build | p50, s | p99, s | Slowest, s | Worker core-ms |
|---|---|---|---|---|---|
| 150,000, from empty caches, 45 + 40 s | 0.5.0 | 0.31 | 5.1 | 16 | 23.7 |
| | New | 0.26 | 1.9 | 6.9 | 25.3 |
| 175,000, warm, 15 + 40 s | 0.5.0 | 0.39 | 1.3 | 3.0 | 20.8 |
| | New | 0.38 | 5.7 | 20 | 21.1 |
| 175,000, from empty caches, 60 + 40 s; two alternating pairs | 0.5.0 | 1.1, 1.2 | 34, unfinished | 46, unfinished | 22.4, 22.5 |
| | New | 0.56, 0.58 | 21, 24 | 41, 36 | 20.9, 20.8 |
| 128,000 through six faults, 20 + 240 s | 0.5.0 | 0.27 | 16.0 | 30.5 | 28.1 |
| | New | 0.22 | **12.2** | 26.0 | 28.6 |

In the unfinished run, 6,258 jobs were open 25 s after the last arrival. The slowest had waited in one driver, which also lagged in the new build's warm run. No other job failed. The faults were a worker's and a gateway's power loss, cuts of a store, of etcd's leader and of the leading coordinator for 15 s, and a cut of a third of every role for 20 s.

A saturated job took 7% fewer core-ms, but **no higher rate passed, and the targets of 1.3 times and of a p99 within 10 s through the faults are missed.** 128,000 is only 73% of the highest rate that passed, so the miss at 80% would be larger.
The slowest 1% through the faults waited 8.9 s for dispatch and 4.9 s in their clients, and 82% were one tenant's: [fair shares leave it the deficit](recovery-backlog.md#what-stands-in-the-way).

The core-ms of an unsaturated pool do not measure its capacity, since a pool with time to spare merges less. And these machines cannot show the highest rate: at 210,000, 0.5.0 had a p50 of 0.5 s at 17.9 core-ms, but one tenant's jobs waited 12 s in their driver and 45 s in its client,
while they waited 5 ms for dispatch. Each driver sent about 260 MB/s through its tunnel. The workers were then 5% idle: the program had 76% of their cores, the tunnel and interrupts 10%, and other guests 5%.
[The floors of a task](worker-passes.md#the-roofline) and [the plans' operation counts](least-plans.md) show what stands in the way of cheaper jobs.

### `crowded`

| 70,000 offered, from empty caches, 45 + 40 s | Completed a minute | p99, s | Worker core-ms | Under a check | Deep networks under a check | Keys per job |
|---|---|---|---|---|---|---|
| 0.5.0 | 43,800 | 42 | 62 | 0.46 | 0.36 | 2.3 MB |
| New | 51,600 | 22 | 56 | 0.50 | 0.40 | 2.2 MB |

**The target of 100,000 is missed.** All of the slowest jobs were deep networks that waited for dispatch. Such a job takes 302 ms here and 126 in `full-size`, at the same 2.7 jobs per task, because most run twice.
The scenario states its workspace, so [the shared budget](shared-memory-budget.md) does not let its tasks borrow, and a deep network's constants are hardly smaller.

### `secure` and `tiny` on one machine

0.5.0 and ee89378f alternated on 32 otherwise idle vCPUs with AVX2. The new build has two runs, because a timeout ended its first. `secure` ran 24,000 to 53,000 a minute in five steps on one cluster, for 3 + 15 s each,
which favors both builds. `tiny` ran as in [cost-of-the-fixes](cost-of-the-fixes.md).

| | 0.5.0, median and range | New, both runs |
|---|---|---|
| `secure`, the highest step that passed | 46,000 in all three | 53,000; 46,000 |
| Worker core-ms at 46,000 | 24.0 (23.3 to 24.1) | 21.0; 23.6 |
| Worker core-ms at 53,000 | 23.7 (23.1 to 25.3) | 21.0; 24.3 |
| `tiny`, core-ms on all servers | 1.21 (1.21 to 1.30) | 1.23; 1.27 |

The ranges overlap, so this shows neither a gain for `secure` nor a cost for `tiny`.

### Scarce memory, alternating

0.5.0 and 8e036685 alternated three times on 32 otherwise idle vCPUs with AVX2. Four workers of 4 cores had 320 MB for keys, and began with empty caches. No result was wrong. These are medians and ranges.

```sh
python3 bench/generate_clinic_trace.py T --rate 20000 --duration 12 --seed 23
keylease bench replay T/trace.csv --circuits T --parameters auto --workers 4 --worker-cores 4 --key-budget 320MB
keylease bench run --scenario secure --key-budget 320MB --rate 30000 --warmup 3 --duration 10 --drain-timeout 45 --seed 23
```

| Completed a minute; computing threads of 4 | 0.5.0 | 8e036685 |
|---|---|---|
| The trace, default workspace | Refused with [`MISSING_KEY`](../bugs/gateway/missing-key-on-small-workers.md) | 13,000 (12,700 to 13,600); 3.4 |
| The trace, 4 GB | 18,300 (16,600 to 18,400); 3.7 | 18,100 (17,900 to 18,400); 3.6 |
| `secure`, default workspace | 2,600 (2,100 to 2,700); 0.5 | 5,000 (5,010 to 5,040); 1.0 |
| `secure`, 4 GB | 7,900 (7,700 to 11,100); 2.2 | 10,600 (10,100 to 12,400); 2.7 |

The trace reaches 72% of its rate with 4 GB, which is nearly all that was offered, so the true share is lower. `secure` gains 1.9 times, but reaches only 47%, and three of four threads idle beside its backlog. **That misses the target.**
With the default workspace, the drain timeout ended 7% of `secure`'s jobs, and 41% of 0.5.0's.

### What went wrong with the measurements

- The first run of the new build offered 190,000 to empty caches, and showed only an overload. Choosing the next rate from it made the fault runs too light: a warm pool carries far more than a cold one.
- Two runs' samples of the machines ended before their arrivals began, because the sampling started before the set-up.
