# Waiting jobs that cross the result quota are computed, and then refused (F64)

**Found by** a tester of earlier leads.

**How it shows.** Of 12 concurrent `run` calls that start below the quota, 10 to 12 are computed, and 2 return a result. The others get `LIMIT_EXCEEDED`. None was reported as accepted, so P1 holds. With `submit`, all 12 finish.

**Cause.** `job_machine_runs.cc` checks the quotas again after the run.

**Open.** No fix was tried. Only `CheckAcceptance` should apply then, as for a stored job.

**Test.** `test_jobs_that_cross_the_result_quota_are_not_computed_and_then_refused` expects the failure.
