# Tasks that failed in a store outage bypass placement

**Found by** an independent test of the core.

**Symptom.** Twelve tenants queued 3,000 jobs on four workers with small key budgets. After two stores had been down for 30 s,
the backlog fetched 47 MB of keys, against 3 MB without the outage. Every result was right.

**Cause.** After two transient errors, a part goes through `DispatchIsolatedTasks` until it finishes. That function prefers the worker
on which the part has failed least, whatever its keys. In the scheduler's test, 155 of 400 tasks then run on the worker without
the keys, and none without an outage.

**Failed attempt.** A part returned to the policy once it had failed on every candidate and one of them had succeeded again.
The test then gave 0 of 400. On the real programs, 2,000 jobs still fetched 66 MB in one run, against 6 and 14 MB without the change,
so it was reverted. A job failed only about twice on average there, so probably few had failed on all four workers.
A fix must tell an outage from one worker's fault by the errors of all parts together.

**Test.** `PartialFailureTest.KnownIssueTasksReturnToTheHolderOfTheirKeysAfterAnOutage` expects the failure.
