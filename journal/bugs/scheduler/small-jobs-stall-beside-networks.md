# K24: small jobs stalled beside networks and large boosting jobs

**Found by** [the runs of `national`](../../decisions/national.md) on separate machines. With one slow machine, p99 was 4 to 37 s, and large jobs waited 50 to 106 s for their dispatch.

**Causes that are fixed**, each with a test that failed on 0.5.0:

| Cause | Test |
|---|---|
| A network's first task on a worker [stopped that worker's other loads](long-task-blocks-key-loads.md) until it ended | `ATaskWhoseKeysHaveArrivedDefersNoMiss` |
| Its queued parts, which did not fit, deferred other tenants' misses | `AQueueThatLacksMemoryDefersNoMiss` |
| A worker with one long task and idle threads never got a copy | `AWorkerWithALongTaskAndFreeThreadsGetsACopy` |
| Bulk tasks queued on one worker while threads that were reserved for short tasks stayed idle | `BulkTasksTakeTheReservedThreadsThatStayIdle` |

`bench simulate --scenario national --compute-factor 1`, for three seeds:

| Seconds | 0.5.0 | Now |
|---|---|---|
| p99 | 0.50, 0.63, 0.58 | 0.55, 0.58, 0.53 |
| The worst tenant's p99 | 1.27, 0.97, 0.85 | 0.91, 0.73, 0.69 |
| The slowest bulk job | 55, 45, 44 | 47, 45, 44 |

**Not shown.** The scenario was not run again on real workers, and the simulator never had its long stalls. So it is unknown how much of them these causes explain.
Bulk tasks still leave the memory of some workers to short tasks, and a network's keys take more than half of a key budget in `national`. Its jobs can therefore still wait for each other.
