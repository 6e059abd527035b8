# Waiting jobs that cross the result quota are computed, and then refused (F64)

**Found by** a tester of earlier leads.

**How it showed.** Of 12 concurrent `run` calls that started below the quota, 10 to 12 were computed, and 2 returned a result. The others got `LIMIT_EXCEEDED`. None was reported as accepted, so P1 held. With `submit`, all 12 finished.

**Cause.** `CompleteRun` checked the quotas again after a provisional run.

**Fix.** It applies `CheckAcceptance`, as for a stored job. That is less work for each job. As the manual says, admitted work can exceed the quota.

**Tests.** `ProvisionalJobTest.TheResultQuotaRefusesAJobBeforeItsRunAndNotAfterIt` failed without the fix. It replaces a test that required the late refusal, and keeps its assertions for the next job.
`test_jobs_that_cross_the_result_quota_are_not_computed_and_then_refused` is the former expected failure. It counts the workers' computed tasks, on a cluster of one worker, because a second one hedges slow tasks.
Counting provisional runs instead was weaker: it missed every other way to compute a job.
