# An idle tenant waits behind backlogs of very short jobs

**Found by** an independent test of the core.

**Symptom.** Twelve tenants queued 2,000 `model-512` jobs on four threads. The job of a thirteenth waited 3 to 8 s for its dispatch.

**Cause.** A tenant's first 0.1 s of the pool's time is served in order of arrival. That allowance counts estimated arithmetic only,
and not a task's transfers and round trips, so it covers hundreds of very short jobs. In the scheduler's test, with 480 queued jobs,
fewer than 100 precede the idle tenant's if each takes 20 ms, and at least 100 if each takes 2 ms.

**Two failed attempts.** The first reduced the allowance in proportion for tasks shorter than 20 ms, to at most five tasks per thread. The
second did so only above 64 open jobs per thread. Both pass the test below and the other scheduler tests, but cost latency or key locality
where keys are scarce, probably because the misses of small tenants then overtake resident work. Neither was run on a real cluster.

The figures are from `keylease bench simulate --scenario starved --tenants 12 --workers 4 --key-budget 8MB`, with seed 1.

| Jobs a minute | Figure | Unchanged | First attempt | Second attempt |
|---|---|---|---|---|
| 40,000 | p99 | 0.27 s | 1.83 s | 0.27 s |
| 70,000, an overload | Key bytes per job | 340 kB | 411 kB | 411 kB |
| | Time spent computing | 85% | 82% | 81% |
| | Median latency | 0.56 s | 5.8 s | 5.8 s |

In four other overloaded runs, the second attempt moved 4 to 43% more key bytes per job.

**Rejected** without a prototype: a minimum cost per task, which would give a tenant with short jobs less than its share.

**A third attempt** repeated the first, with six parts per thread, and failed in the same way: p99 was 1.26 to 1.73 s at 40,000 with three seeds.

**Fix.** Every attempt failed only where keys are scarce. There a queue is no backlog: it lets one transfer serve many tasks. So the limit of six parts
applies only while the workers have spent at most 5% of the last few seconds receiving keys.

| Jobs a minute, seed | Figure | Unchanged | With the fix |
|---|---|---|---|
| 40,000, 1 and 2 | p99 | 0.27 and 0.29 s | The same |
| 70,000, 1 | Key bytes per job; median latency | 340 kB; 0.56 s | 328 kB; 0.51 s |
| 70,000, 2 | The same | 362 kB; 0.64 s | The same |

Two signals were rejected without a prototype. Any transfer in progress would include each new copy, and any eviction is normal for a full cache.

## While keys are scarce

Above that 5% the bug remained. In the simulator, twelve tenants queue 3,000 jobs of 0.5 to 5 ms, with 6 ms of overhead each, on four threads that hold four or eight
tenants' keys. All earlier attempts lowered the backlogs' priority, which also ends the turns that misses take. This one raises the priority of the one late task instead:
it takes the rank of the first queued task, and its miss no longer yields to resident work.

| A flow of up to six parts is promoted | The idle tenant's latency, in six settings |
|---|---|
| Never | 2.7 to 21.8 s |
| After 0.5 s, or for a miss after its 20 transfer times | 1.5 to 2.6 s: contention inflates the estimate of a transfer |
| **After 0.3 s behind an older flow with over six short parts per thread** | 0.47 to 0.69 s |

Parts are short below 17 ms. Rank zero was rejected without a prototype, because enough light flows would starve the others.

| `starved`, as above; seeds 1 and 2 | Figure | Before | With promotion |
|---|---|---|---|
| 40,000 | p99 | 0.27 and 0.29 s | 0.28 and 0.29 s |
| 70,000 | Key bytes per job | 328 and 291 kB | 328 and 337 kB |
| | Time spent computing | 85 and 88% | 86 and 84% |

Both fixes have run only in the scheduler's tests and the simulator.

**Tests.** `SchedulerTest.AnIdleTenantOvertakesABacklogOfVeryShortJobs`, for jobs of 20, 2 and 0.2 ms, and
`SimulationTest.AnIdleTenantOvertakesBacklogsOfShortJobsWhileKeysAreScarce`.
