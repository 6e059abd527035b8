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

**Test.** `SchedulerTest.KnownIssueAnIdleTenantOvertakesABacklogOfVeryShortJobs` expects the failure.
