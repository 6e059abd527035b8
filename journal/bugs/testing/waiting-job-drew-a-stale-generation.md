# A directed test drew a stale generation at random

**Found by** a run of the simulation after [a change to the stores' writes](../../decisions/conflicting-writes.md) had shifted its random numbers.

**How it showed.** `StoredPlanTest.RestartedGatewaysAndLaterGenerationsCompileNothing` reported `STALE_GENERATION` for a job under generation 1 of 5, which is the right answer.

**Cause.** The simulated tenant encrypts one job in 20 under its first generation. The test requires all four of its jobs to succeed, so about one random sequence in five failed it.

**Fix.** `SubmitWaitingJob` always takes the newest generation. The test's seed and assertions are unchanged, and the histories still submit stale jobs.
