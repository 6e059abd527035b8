# Workers that are slow but alive

## Problem

Machines of one type differ by up to 3 times, and the scheduler had one compute factor for the pool. A worker on a link
of 20 Mbit/s raised a cluster's worst p99 to 5.7 s. It stalled, but each result that trickled in counted as progress and
ended the stall, and since a task frees its thread before it stores its result, the worker kept taking new tasks.

## Decision

| Question | Options | Choice |
|---|---|---|
| How to learn a worker's speed | From its tasks' times over their working sets' averages, which absorb the slowness of a set's only holder; from their times over the plans' estimates, relative to the pool's | The second. It cannot drift, and costs the plans' errors of a few tens of percent, which the mix averages |
| What shows a slow link | A task's age, which also grows with the queue; its fetch and store time | The second, less the payload at 25 MB/s, so that a worker with large parts is not blamed. It is compared with the pool's median, so a slow store blames nobody |
| When a slow worker returns | At its next progress; after a probation | After 3 s, doubling to 24 s, because each return delays the tasks that test it |

In the simulator, with eight workers of four threads at 60% of their capacity and payloads of 1 and 0.4 MB:

| Worst latency | Before | After |
|---|---|---|
| One link at 20 Mbit/s for 10 s | 10.5 s | 1.6 s |
| One worker's cores 20 times slower | 1.18 s | 1.18 s; 12 jobs above 0.6 s instead of 16 |
| Two of four workers 3 times slower, at light load | 0.32 s | Below 0.15 s |

None of this was run on separate machines.

## Thresholds

A worker is slow if it computes five times slower than the pool, or its inputs and results take 0.25 s plus five times
the pool's delay. It gets no work for 3 s, doubling up to 24 s while it stays slow.
