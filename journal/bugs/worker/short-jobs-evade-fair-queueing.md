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

**Still open** above that 5%. The fix has run only in the scheduler's tests and the simulator.

**Test.** `SchedulerTest.AnIdleTenantOvertakesABacklogOfVeryShortJobs`, for jobs of 20, 2 and 0.2 ms.
