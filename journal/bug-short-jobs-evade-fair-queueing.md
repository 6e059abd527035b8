# An idle tenant waits behind backlogs of very short jobs

**Found by** an independent test of the core.

**Symptom.** Twelve tenants queued 2,000 `model-512` jobs on four threads. The job of a thirteenth waited 3 to 8 s for its dispatch.

**Cause.** A tenant's first 0.1 s of the pool's time is served in order of arrival. That allowance counts estimated arithmetic only,
and not a task's transfers and round trips, so it covers hundreds of very short jobs. In the scheduler's test, with 480 queued jobs,
fewer than 100 precede the idle tenant's if each takes 20 ms, and at least 100 if each takes 2 ms.

**No fix was tried.** A minimum cost per task, or one allowance for all tenants, would change the order of ordinary bursts, and needs
measurements of their latency.

**Test.** `SchedulerTest.KnownIssueAnIdleTenantOvertakesABacklogOfVeryShortJobs` expects the failure.
