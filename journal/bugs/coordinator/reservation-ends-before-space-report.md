# A steady load fills the stores, and accepted jobs fail (the rest of K26)

**Found by** a tester of [K26's fix](backlog-fills-stores.md).

**Trigger.** On one shard, four tenants with a result quota of 5 TB run jobs of 3.7 MB from 16 threads until stores of 400 MB are full. In three runs without a fault, 2, 2 and 5 accepted jobs failed; the run that printed the reason had `DISK_FULL`.
In rounds that are 2 s apart, no job failed in three runs.

**Cause,** by reading. `InputTracker::ReleaseJob` ends a reservation at the job's outcome, but the stores' last report of their free space may precede its result.
A store measures every 500 ms, and a coordinator probes at most as often. In between, admission counts the result nowhere.

**Rule.** A reservation ends only once a report that includes its bytes has arrived.

**Open.** The fix to try keeps a finished job's bytes in the shard's total for 2 s, and probes the stores halfway. It has not been run.

**Test.** None yet.
