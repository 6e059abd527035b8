# Where the time goes at full size

## The questions for separate machines

One machine of 32 cores holds 4 workers, and its other roles and the driver compete with them for caches. It cannot answer these:

1. What limits `full-size` on 20 workers of 4 cores, whose target is 400,000 jobs a minute: the workers' arithmetic, the links, or coordination?
2. Which jobs are the slowest 1% there, and what do they wait for?
3. What limits `thousand`, whose target is 1,000,000?

## Method

55 virtual machines with AMD EPYC cores and AVX-512 IFMA: 20 workers, 12 gateways, 12 stores in four groups and 2 coordinators of 4 cores each, 3 metadata nodes of 2, and 6 drivers of 8.
The network is a user-space tunnel on the machines' own cores, with round trips of about 3 ms. Other guests took a median of 3 to 14% of a machine's time, and up to 56%.
`bench run --json` gives each phase's time (`phases`), and `bench/measure_host.py` what each machine did. Each row is one run of 25 to 30 s after a warm-up of 10 to 15 s, with seed 1.
Every result was decrypted, and none was wrong.

## The first table: 0df51756, before the real ring

These machines lacked jemalloc, so gateways, stores and coordinators were slower than an installation's.

### The time and its limit

| `full-size`, offered | Completed a minute | p50 | p99 | Worker core-ms | Jobs per task: risk, deep | Arithmetic that ran once |
|---|---|---|---|---|---|---|
| 130,000 | All | 0.18 s | 3.0 s | 29.2 | 2.9, 1.27 | 62% |
| 190,000 | 138,000, counted until the last result | 0.88 s | 26 s | 23.0 | 5.9, 1.37 | 71% |
| 280,000, with one driver [collapsed](../bugs/client/lookup-threads.md) | 153,000 | 4.6 s | Failed | 21.2 | 5.5, 1.38 | 76% |

| Limit | How it is counted | Jobs a minute |
|---|---|---|
| The workers, with full tasks | The prototypes' 6.9 core-ms of arithmetic per mean job, times 1.09 for the check, plus 1.9 for transport, on the 80 cores less the tunnel's 12% | **450,000** |
| The workers, at the measured 21.2 core-ms | The same cores | 200,000 |
| The scheduler's loop | 80% busy at about 180,000 completed | 225,000 |
| The gateways' links | 0.55 MB sent per job, and at most 290 MB/s from each of 12 | 380,000 |
| The stores' disks | 0.8 MB written per job under overload; 37% busy at about 180,000 | 490,000 |

So the run of 130,000 took **3.5 times** the least time, and saturation 2.3 times.

### A job's phases, in ms

| Phase | 130,000: typical | Slowest 1% | 190,000: typical | Slowest 1% |
|---|---|---|---|---|
| In the driver | 2 | 2 | 2 | 2 |
| Checking and storing the input | 7 | 27 | 9 | 15 |
| Waiting for the scheduler to dispatch it | 26 | **2,510** | 434 | 1,190 |
| Fetching keys and inputs | 10 | 27 | 46 | 21 |
| Waiting in the worker | 21 | **1,470** | 34 | 128 |
| Computing | 37 | 352 | 135 | 149 |
| Storing the result | 18 | 21 | 29 | 18 |
| The rest: the client's window and link, and the commit | 63 | 81 | 194 | **27,100** |

| The last result of | Half of the workers | 90% | The last | Long tail |
|---|---|---|---|---|
| 25 s of arrivals at 130,000 | 25.3 s | 25.5 s | 25.6 s | 0.1 s |
| 25 s at 190,000 | 35.3 s | 35.3 s | 35.3 s | None |

### What the machines did at 130,000

Medians over a role's machines, in percent of their cores' time. "Sending" is the tunnel and the interrupts; TLS counts as computing.

| Role | Computing | Sending | Waiting for the disk | Idle | Taken by other guests | Busiest thread | MB/s in, out |
|---|---|---|---|---|---|---|---|
| Worker | **84** | 10 | 0 | 3 | 3 | 80 | 36, 37 |
| Gateway | 13 | 14 | 0 | 68 | 5 | 24 | 74, 85 |
| Store | 11 | 17 | 3 | 65 | 4 | 18 | 82, 25 |
| The leading coordinator | 18 | 18 | 0 | 61 | 3 | **65** | 2, 10 |
| Metadata | 8 | 5 | 0 | 86 | 1 | | 1, 1 |

The idle roles wait for the workers. Of a saturated worker's cycles, 15% were key products, 13% NTTs, **10% the kernel clearing new pages** and 3.5% checksums.

### Why the last were last

- **The machines were busy, and evenly so**: 3.45 to 3.85 of each worker's 4 threads were computing. No worker had more than 9% of the slowest jobs, although some lost 29% to other guests.
- **More work.** At 130,000, every one of the slowest jobs was a deep network, and 98% were of the two busiest tenants. The deep network was a tenth of the jobs and 65% of the compute time,
  because its ciphertext held 1.3 jobs, and 37% of its arithmetic ran twice.
- **Waiting for others.** At 190,000, all were of the busiest tenant, which fair shares hold back: its jobs waited in its clients' windows, where they cannot merge.

So each worker needs less to do: the real ring, fuller tasks, earlier checks and no new pages. Beyond 225,000 the scheduler's loop is next.

### `thousand`

Each worker's machine ran 50 workers, and there was one shard. One of the six drivers missed the start, so five offered 333,000 a minute. All completed, with a p50 of 0.52 s and a p99 of 2.5 to 5.2 s by driver, against a limit of 1 s.
The coordinator's loop was **95% busy**, at 170 µs a job, and 40% of that was the C library, mostly its allocator. The workers' machines were 57% idle, the gateways 64% and the stores 60%.

### What went wrong with the measurements

- Three of the nine runs were void, because the drivers' set-up outlasted the start time: 45 s for 40 tenants, and 140 to 180 s for 400. Each driver issued every tenant a new certificate, which merges the whole ledger, and the gateways compiled stored plans again.
  The driver now keeps a tenant's certificate.
- I read the allocator's share as a defect of the coordinator, before I noticed that the machines lacked the library.

## The second table: 25bb72f9

This has the [real ring](real-ring.md), [lazy kernels](lazy-kernels.md), [fuller batches](saturation.md) and the stores' in-sync set. The machines were new ones, with jemalloc, 14 gateways and 9 drivers, so the two tables did not alternate.

| `full-size`, offered | Completed | p50 | p99 | Worker core-ms | Jobs per task: risk, deep | Arithmetic that ran once | Times the least time |
|---|---|---|---|---|---|---|---|
| 130,000 | All | 0.09 s | 0.59 s | 25.3 | 1.2, 1.24 | 98% | 3.5 |
| 240,000 | All, 4 s after the last arrival | 0.51 s | 11.7 s, over the limit | 15.1 | 9.1, 2.8 | 85% | About 2 |

| Phase, ms | 130,000: typical | Slowest 1% | 240,000: typical | Slowest 1% |
|---|---|---|---|---|
| Checking and storing the input | 0 | 0 | 1 | 60 |
| Waiting for the scheduler to dispatch it | 1 | 131 | 153 | **11,500** |
| Fetching keys and inputs | 5 | 63 | 34 | 85 |
| Waiting in the worker | 3 | 82 | 23 | 229 |
| Computing | 16 | **321** | 106 | 233 |
| Storing the result | 16 | 28 | 55 | 58 |
| The driver, the client's link and the commit | 52 | 100 | 136 | 79 |

| The last result of 25 s of arrivals | Half of the workers | 90% | The last | Long tail |
|---|---|---|---|---|
| 130,000 | 25.2 s | 25.3 s | 25.8 s | 0.5 s |
| 240,000 | 27.6 s | 28.5 s | 29.2 s | 0.7 s |

| Role at 240,000 | Computing | Sending | Waiting for the disk | Idle | Taken by other guests | Busiest thread | MB/s in, out |
|---|---|---|---|---|---|---|---|
| Worker | **73** | 16 | 0 | 7 | 4 | 66 | 92, 70 |
| Gateway | 21 | 29 | 0 | 44 | 6 | 34 | 160, 188 |
| Store | 16 | 26 | 4 | 47 | 7 | 28 | 193, 62 |
| The leading coordinator | 25 | 26 | 0 | About 45 | | **93** | 4, 16 |

At 240,000, every one of the slowest jobs was the busiest tenant's, which sends 23% of the traffic. They waited for dispatch, and two workers ran 68% of them. Fair shares make that tenant carry the whole backlog; I did not test whether further copies of its keys would help.

`thousand` on 8 shards: seven of nine drivers made the start, and completed all of their 459,000 jobs a minute, with a p50 of 0.16 s and a p99 of 0.32 to 0.34 s. The scheduler's loop was 86% busy, and the workers' machines 46% idle.

### What stands in the way of 400,000

| Obstacle | Measurement | It allows about |
|---|---|---|
| The workers | 15.1 core-ms, of which the deep network is over half, while the tunnel and other guests take a fifth of their cores | 255,000 |
| The scheduler's loop, on one shard | 87 to 93% busy at 240,000, and 69% at 130,000. Its profile is flat; `memmove` and `memcmp` lead with 11% | 270,000 or somewhat more. Further shards take admissions and commits from it |
| The gateways' links | 627 kB per job, since the deep network's input is 2.7 MB in the real ring | 390,000 |

A run at 220,000 gave no merged report, probably because a driver missed the start, and a time limit ended the first run of `thousand`. So the highest passing rate lies between 130,000 and 240,000, and is unmeasured. `crowded` was not run.
Creating the 400 tenants of `thousand` took one driver 284 s.

## `national` on separate machines

**The question.** On one machine, a key transfer is a copy through loopback. Does `national`, whose keys do not fit, keep its limit of 2 s when keys cross a link of about 2 Gbit/s?

| One run at 37379729, 4 workers of 4 cores with IFMA and 1.6 GB for keys | Offered | Completed | p50 | Worst tenant's p99 | Worker core-ms | Arithmetic that ran once | Keys per job |
|---|---|---|---|---|---|---|---|
| 120 s after 60 s from empty caches | 5,000 | 2,870 | 16 s | 187 s | 253 | 40% | 0.72 MB |

The links were not the limit: workers received 27 MB/s and computed for 88% of their time, and the other roles' machines were two thirds idle. The 16 cores allow 192 core-ms per job, bulk jobs included.
Boosting took 0.67 core-s per job, which alone is 840 of the 960 core-seconds a minute. The published scores took 0.26 to 0.39, with under a tenth of that under a linear check, because one worker built 265 checks in seven minutes and lacked memory for 43 more.
No network's batch finished. The slowest 1% were 91% the busiest tenant's, and waited in its client.

## The third table: the release

**The questions.** With the scheduler's sockets off its loop and the workers' new caches, what is the highest passing rate of `full-size`, and what limits it? Does `crowded` meet its limit at 100,000, and `thousand` at 1,000,000?

a8c97ef7 ran on 74 new machines: 20 workers and 14 gateways of 4 cores, 24 stores of 2, four coordinators' and nine drivers' of 8, and 3 metadata nodes of 2. **They were slower and more contended than the second table's.** Other guests took a median of
5 to 25% of a role's time, and up to 61%. Roles whose code had hardly changed cost more per job: the driver 1.5 times, and the metadata nodes 1.4. The workers cost 1.3 times as much, with as many jobs per task. No older build ran on these machines, so the
runs show neither a gain nor a loss. Two other test clusters ran beside them, perhaps on the same hosts.

| One run each | Offered | Completed during the arrivals | p50 | p99 | Worker core-ms | Jobs per task: risk, deep | Arithmetic that ran once | The scheduler's loop |
|---|---|---|---|---|---|---|---|---|
| `full-size`, from empty caches | 200,000 | 166,000 | 6.6 s | 45 s | 23.2 | 10.5, 2.8 | 93% | 85% |
| `full-size` | 260,000 | 161,000 | 12 s | 46 s | 19.9 | 10.6, 2.9 | 98% | 81% |
| `full-size` | 320,000 | 155,000 | 25 s | Unfinished | 18.7 | | 99% | 88% |
| `crowded`, from empty caches | 100,000 | 61,000 | 14 s | Unfinished | 48.0 | 2.2, 2.7 | 56% | 66% |

No result was wrong. I chose the rates from the second table, so all were overloads, and the highest passing rate is still unmeasured.

| Mean ms of a job | `full-size` at 260,000 | `crowded` |
|---|---|---|
| In the driver | 550 | 5 |
| Checking and storing the input | 13 | 60 |
| Waiting for the scheduler to dispatch it | 610 | 3,570 |
| Fetching keys and inputs | 68 | 122 |
| Waiting in the worker | 61 | 236 |
| Computing | 146 | 195 |
| Storing the result | 67 | 82 |
| The client's window and link, and the commit | **14,600** | **11,000** |

**The workers stand in the way in both.** Their machines were 9 to 12% idle, and the program had 62 to 69% of them; the tunnel and other guests took the rest. The backlog waited in the clients, as designed, and the slowest 1% were nearly all the hottest tenant's.
In `crowded`, a job fetched 1.3 MB of keys, and only 39% of the deep networks' arithmetic ran under a check: as [simulated](saturation.md#a-crowded-pool), the checks and constants of eight tenants do not fit a worker.
The scheduler's loop was as busy as before, although [its sockets have left it](coordinator-wake-ups.md): its machine lost up to 39% to other guests, and that time counts as busy.

`thousand` at 1,000,000 gave no report. The first driver exited at the start time, and my script had discarded its error. The other eight were 18% idle and lost 24% to other guests, and were still ending their open jobs 100 s later, when I stopped the run.
During the arrivals the workers' and gateways' machines were half idle, and no coordinator's thread exceeded 64%. The set-up also found that `cluster status` [reported serving nodes as down](../bugs/deployment/status-times-out-on-own-backlog.md). With the fix, it found all 1,045 in 4.7 s.
