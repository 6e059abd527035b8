# HANG-6: a pause of all workers failed a job as if four had crashed

**Found by** an independent test of execution.

**How it showed.** After a 12 s pause of 16 workers, about one job in 180 failed with `ATTEMPTS_EXHAUSTED`.

**Cause.** The links timed out one by one. Each time, the part went to another silent worker, and each counted as a crash.

**Fix.** The dispatcher tells the scheduler for how long a detached worker has been silent. A task that was dispatched
during that silence cannot have caused it. A closed connection has no silence, so a real crash still counts.

**Rejected.** Requiring a message after the dispatch would never count a task that crashes its worker at once.

**Cost.** None.

**Test.** `PartialFailureTest.AWorkerThatWasAlreadySilentDidNotCrashOnItsTask`.
