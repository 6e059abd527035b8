# A steady load fills the stores, and accepted jobs fail (the rest of K26)

**Found by** a tester of [K26's fix](backlog-fills-stores.md).

**Trigger.** On one shard, four tenants with a result quota of 5 TB run jobs of 3.7 MB from 16 threads until stores of 400 MB are full. In three runs without a fault, 2, 2 and 5 accepted jobs failed; the run that printed the reason had `DISK_FULL`.
In rounds that are 2 s apart, no job failed in three runs.

**Cause.** `InputTracker::ReleaseJob` ended a reservation at the job's outcome, but the stores' last report of their free space may precede its result.
A store measures every 500 ms, and a coordinator probes at most as often. In between, admission counted the result nowhere.

**Rule.** A reservation ends only once a report that includes its bytes has arrived.

**Fix.** A finished job's inputs and results stay in the shard's total for 2 to 3 s, and the shard probes the stores 1 s before it releases them.
The first version had two timers per job, and failed 8 cases of `OverloadThroughputTest`, one with 3,950 jobs a minute where 6,000 are required. Jobs that finish within a second now share their timers.

**Test.** `AResultStaysReservedWhileTheReportedSpaceMayPrecedeIt`, which failed before. The tester's load failed 7 accepted jobs without the fix, and none in two runs with it; 83 succeeded in each.
`DefaultQuotasLeaveHalfOfTheStoresToOtherTenants` now waits for the release before it shrinks the stores.

**Cost.** On nearly full stores, a submission can get `OVERLOADED` for 3 s longer.

**Limit.** A delay only approximates the rule, since reports carry no time. A report that is over 1 s late, or a takeover within the delay, can still leave a result uncounted. Neither was tried.
