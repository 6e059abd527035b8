# PROM-13: submissions got a permanent error while the only large worker restarted

**Found by** an independent test of execution.

**How it showed.** During a restart of 3 s, a job that had just succeeded was refused with `EXCEEDS_BUDGET`.

**Cause.** Admission consulted only the attached workers.

**Fix.** The scheduler remembers a detached worker's budgets for the 2 minutes that accepted jobs wait too. A job that
fits only such a worker gets `UNAVAILABLE`, which clients retry. An independent test of this fix found the same error
after a takeover, while the workers attach one by one. So a new leader gives `UNAVAILABLE` for its first 10 s.

**Cost.** After a large worker is removed for good, the permanent error comes 2 minutes later. In the first 10 s of a
term, a job that fits no worker is retried until then. A new leader does not know the workers that left before its term.

**Tests.** `AdmissionTest.ANewLeaderRefusesALargeJobForGoodOnlyOnceWorkersHadTimeToAttach` and
`PartialFailureTest.ARefusalIsTemporaryWhileALargeWorkerMayReturn`.
