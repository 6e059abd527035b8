# K26: a backlog filled the stores, and its accepted jobs failed

**Found by** [the runs that lost a zone](../../decisions/power-loss.md), in which 7 to 20% of the jobs got `DISK_FULL`. A tester of the system's limits then paused the workers of a cluster with stores of 500 MB, and 73 of 97 accepted jobs failed.
A repetition on 0.5.0 failed 88 of 95.

**Cause.** Admission knew the input quota of 1 TB, but not the space that accepted jobs would need. Inputs took all of it, and were deleted only after their results had been refused.

**Fix.** An admission reserves the size of its inputs and results until its outcome. A job is admitted only if it fits in what the stores last reported, beside those reservations. Otherwise it gets `OVERLOADED`, so the backlog waits in the client.
A job that would not fit even after all inputs were deleted gets `DISK_FULL` before its upload.

- Stored inputs still count, because the report may be half a second old.
- A shard knows only its own reservations, so it assumes as many for every other shard.
- A tenant's own reservations count twice. Its backlog thus takes at most half of the room, whatever its quotas.
- A report of zero refuses nothing here, because a stalled disk reports that too, and `DISK_FULL` is not retried.

A reserve for results in the stores was the alternative. It has no right size, since a result can be many times its input. It was not built.

**Tests.** Both of `StoreSpaceTest`, which failed before. In the tester's script, 16 jobs are accepted in its two rounds, the next submission waits, and all 16 results are correct.
`DefaultQuotasLeaveHalfOfTheStoresToOtherTenants` now stores results of their real size: it used to run a job with 31 bytes free.

**Cost.** One tenant's backlog in the stores is at most about a third of their free space, if its results are small. Keys and studies reserve nothing, and nor do uploads to a shard of 0.5.0.
After a takeover, a job's results are reserved once its plan has been read.
