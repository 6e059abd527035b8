# One kill of all workers failed jobs as if each had crashed four

**Found by** an independent test of the core (promise G7).

**How it showed.** After one SIGKILL of four or more workers under load, a job failed with `ATTEMPTS_EXHAUSTED`.

**Cause.** The processes closed their connections some milliseconds apart. After each close, the part went to another
dead worker. [The fix for paused workers](paused-workers-fail-jobs.md) excuses only those that have been silent.

**Fix.** From its second crash on, a part waits 0.8 s before it runs again. One kill then counts twice, or three times if
a process takes about a second to exit, and each later kill once.

**Rejected.** A delay after the first crash would slow every ordinary failover. Not counting close crashes would let a
harmful part crash more than four workers.

**Cost.** 0.8 s for a part that meets a second crash.

**Test.** `PartialFailureTest.WorkersThatAreKilledTogetherDoNotFailAJob`. In `AJobThatCrashesWorkersFailsAlone`, the
other job now finishes first.
