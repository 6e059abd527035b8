# After a cut between two workers, a job stayed on a slow one beside an idle one

**Found by** an independent test of the servers (promise G7).

**How it showed.** The link between two workers was cut for a moment, so a batch statistic avoided one of them. The other
then got 3% of a core. The job of about 55 s was still running after 212 s, without a task on the healthy worker.

**Cause.** Since [an earlier fix](lost-values-stall-job.md#the-healthy-workers-values-were-hedged), a job that avoids
all other workers waits for a stalled one. That suits a failed disk, but a worker that was only cut off from its peer
can run the job alone.

**Fix.** At such a stall, the job avoids the stalled worker instead of one that has never lost a value of its own. If
that one takes part in another loss, the exchange is undone.

**Rejected** without a prototype. An ordinary hedge would spread the job over both workers again, so a lasting cut would
lose its values repeatedly. Unlimited exchanges could alternate on a final task that is late on both.

**Cost.** Each exchange computes the stalled worker's values again. After the second, the next waits for twice the time
between the first and the last, and at least 30 s, so that a task that is late on both workers still finishes.

**Failed attempts.** With one exchange, a short stall of the healthy worker moved the job to a slow one for good. An independent
test of the fix found that: the job of 7 s was still running after 60 s. A limit of two exchanges broke the promise that a slow worker's tasks run elsewhere as well,
if both workers were slow for 20 s and only the second recovered. A job of 40 to 60 s on a busy machine was then still running after
259 s. It now finishes after 183 s (one run each).

**Test.** `SlowSubstituteTest`. In the tester's script, the job now finishes 29 s after the slowdown; it took 19 s without a fault.
