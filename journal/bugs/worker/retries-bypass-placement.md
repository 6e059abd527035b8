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

**Fix**, in three rules that use the errors of all parts:

- The scheduler counts **recoveries**, the successes of parts that have had transient errors. A part whose last error precedes a recovery returns to the policy for
  one attempt. If that fails, its next attempt is isolated whatever the count, so a part that only one worker cannot run still leaves that worker.
- A worker loads keys for one isolated task at a time, and once a second while its tasks fail. Otherwise the outage itself, and the second between its
  end and the first recovery, would move the keys.
- A failing worker does not stall while all other workers fail too. Its probation of up to 24 s would outlast the outage, and move its keys.

**A wrong guess.** A first test let every second job fail exactly twice, with successes in between. 100 of 400 tasks were then misplaced, because a retry's delay of 20 ms
was shorter than the time between recoveries. That is a flaky link and no outage, and it is still handled by isolation.

**Tests.** `PartialFailureTest.TasksReturnToTheHolderOfTheirKeysAfterAnOutage`, `AnOutageOfAnyLengthStartsFewKeyTransfers` and `TasksLeaveAHolderOnWhichOnlyTheyFail`.
