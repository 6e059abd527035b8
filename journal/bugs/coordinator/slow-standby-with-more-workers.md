# A slow standby that reaches more workers repeatedly stops all jobs

**Found by** an independent test of the handovers (promise G7).

**How it showed.** With a standby at 200 kbit/s and a leader that was cut from two of three workers, the leader resigned five times in 220 s,
and jobs stopped for 7 to 36 s each time. A slow standby that had just restarted also took over once for an oversized job.

**Cause.** Only the rule for large workers considered the link, and a link counted as fast until it had four samples.

**Fix.** A standby whose delay to the stores is at least 500 ms and four times the leader's does not count workers while the leader has a
usable one. After a start, the link counts as slow until its first fast sample, normally for 1 s, or until all three stores have failed to
respond. Both only prevent requests for the lead.

| 200 s of that fault on the real programs, with one restart of the standby | Terms that the fast coordinator lost | Jobs | Slowest job |
|---|---|---|---|
| Before | 5 | 58 | 31 s |
| After | 0 | 190 | 0.2 s |

**Rejected** without a prototype: a hold-down after a takeover that fails. Each attempt would still stop all jobs.

**Cost.** The leader keeps running with its fewer workers until either link is repaired. If those are all small,
[large jobs are refused](waiting-job-alternates-leaders.md), now also when the standby reaches most workers.

**Tests.** `SlowLinkTest.ACongestedStandbyWithMoreWorkersDoesNotInterruptTheLeader` and `.ARestartedSlowStandbyIgnoresOversizedJobs` fail without
the fix. `.ACongestedStandbyTakesOverFromALeaderWithoutWorkers` and `.ARestartedFastStandbyWithMoreWorkersTakesOver` check the handovers that remain.
