# After a loss of metadata, deleted jobs held the result quota

**Found by** an independent test of the operator's tools.

**How it showed.** A tenant above its quota deleted all its jobs, and the metadata was lost 5 s later. The tenant then had no job,
but `stored_result_bytes` was 135,860, and every new job got `LIMIT_EXCEEDED`.

**Cause.** The recovery adopted the count in the tenant's copy, which is up to 10 s older than the jobs' records and tombstones.

**Fix.** A leader that has reconciled the metadata with the stores counts each tenant's jobs again.

**Cost.** Such a takeover reads every job record, for at most 5 s. An ordinary one is unchanged.

**Test.** `RecoveryTest.ARestoreRecountsTheResultBytes`, which fails without the fix.

## The recount stopped after 5 s

**Found by** a review of that fix. No tenant is served during the takeover, so its recount ends after 5 s or at an error. In the
simulator, a tenant with 8,000 jobs on slow stores then kept the charge for a deleted job for good (promise G8).

**Fix.** The takeover writes `recounts/TENANT` to etcd, and the commit of the new count deletes it. Any leader that finds the key
counts in the background, and includes the jobs that finish or are deleted meanwhile.

**Cost.** Until then, the count is still wrong by up to 10 s of jobs.

**Test.** `ResultRecountTest`, which fails without the fix.
