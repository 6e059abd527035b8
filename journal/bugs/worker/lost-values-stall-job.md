# HANG-5: a worker that could not keep or pass on values stalled a job

**Found by** an independent test of execution (a disk that refuses writes), and one of the core (a worker that is cut
off from the other workers).

**How it showed.** A large batch statistic was still running after 1,760 failed spills, beside a healthy worker. A job of
10 records whose stages spanned two workers ran until the cut ended. Every worker reported `serving`.

**Cause.** A lost value blamed nobody, so its part returned to the same worker, which held its keys.

**Fix.** Each lost value counts against its producer and its reader. The faulty worker takes part in every loss, so the
job avoids the worker with the most, from two on. If all workers are cut off from each other, the job ends up on one. If
only a worker that loses its own values is left, the job fails after eight rounds and names it. A worker whose spill has
failed is `degraded`, and reports the lost values at once.

**Failed attempts.** Counting failed tasks instead of lost values computed a large job twice on the faulty worker: 1,008
failed spills. Counting lost values when their reader misses them still computed it once there: 304. With the worker's
report there were 40.

**Cost.** The remaining tasks of such a job bypass the placement policy, a few per worker at a time. Each new job can
still lose values on that worker once or twice. A worker that is cut off from its peers does not report it.

**Tests.** `PartialFailureTest.AJobLeavesAWorkerAsSoonAsThatReportsLostValues`,
`PartialFailureTest.AJobLeavesAWorkerThatCannotKeepValues` and `AJobFailsIfItsOnlyWorkerCannotKeepValues`,
`CutWorkerTest`, and `TaskTest.AWorkerThatCannotSpillSaysSo`.

## The healthy worker's values were hedged

**Found by** a rerun of the original case, which still did not finish in 100 s. That was first put down to a loaded machine.
With a longer timeout, the job failed with "no other worker can run it" beside the healthy worker.

**Cause.** The final task reads the values of 63 parts, and took longer than its estimate. Its worker then counted as
stalled, so all its values were computed again, starting on the avoided worker. That repeated until the limit of losses.

**Fix.** A stalled worker's tasks are not hedged while their job avoids every other available worker, and the job waits
for the end of the stall. The case now takes 27 s, against 30 s with only the healthy worker.

**Limits.** In a healthy pool, such a stall can still make a job compute its parts again. That costs only time.

**Test.** `PartialFailureTest.ALateWorkerKeepsAJobThatAvoidsEveryOtherWorker`, which fails without the fix.
