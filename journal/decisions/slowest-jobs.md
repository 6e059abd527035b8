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
