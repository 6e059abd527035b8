# F47: a large cohort's statistic discarded its finished parts

**Found by** a tester of the system's limits. On three healthy workers, a job of 2,033 tasks finished 4,700 and took 71 to 79 s. One worker took 28 s.

**Cause.** The final task reads one value per part and output, which took 6.5 s and was in no estimate. Its worker counted as stalled, and the hedge restarted every part that had a task there, also the finished ones.
More generally, the part was the unit of recovery: any failure, hedge or lost worker dropped all of its values, and cancelled its tasks unless they wrote the result.

**Fix.** The stage group is the unit of recovery. One function, `ResetLostGroups`, repeats exactly the groups whose values are needed and gone.

- A hedge adds an attempt. The late task continues, and whichever finishes a group first provides its values.
- If a task's source is on a stalled worker, the source is hedged too, but keeps its values until they are replaced. Finished parts are never hedged.
- The stall limit includes the reads of values and of a new plan, and the first encoding of constants.
- Values on a live worker are dropped only if a worker reports them lost, if their job avoids that worker after such losses, or after an error that a damaged value could cause.

Keeping hedged tasks exposed an older mistake: their report that a held input had not arrived was ignored, so hedges could postpone the fall back to a stored input. `JobsFinishWhileNoGatewayReachesAWorker` showed it, with 4.5 s against its limit of 4.

**Tests.** Both of `PerBatchRecoveryTest`, and `ChainRecoveryTest.AHedgedTaskCanStillProvideItsValues` and `OnlyTheFailedTaskRunsAgain`, which all failed on 0.5.0; and `InvariantChecker`. The tester's script finishes 2,033 tasks in 14 s.

**Cost.** The finished parts of a paused worker are repeated when it is detached or a read fails, and no longer after 0.25 s. A job that has run in several tasks joins no batch when it is retried.
