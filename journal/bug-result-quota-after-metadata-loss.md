# After a loss of metadata, deleted jobs held the result quota

**Found by** an independent test of the operator's tools.

**How it showed.** A tenant above its quota deleted all its jobs, and the metadata was lost 5 s later. The tenant then had no job,
but `stored_result_bytes` was 135,860, and every new job got `LIMIT_EXCEEDED`.

**Cause.** The recovery adopted the count in the tenant's copy, which is up to 10 s older than the jobs' records and tombstones.

**Fix.** A leader that has reconciled the metadata with the stores counts each tenant's jobs again.

**Limits.** No tenant is served meanwhile, so the recount ends after 5 s, or at an error, and logs `result_bytes_not_recounted`.
A tenant that it has not finished keeps the count of its copy.

**Cost.** Such a takeover reads every job record, for at most 5 s. An ordinary one is unchanged.

**Test.** `RecoveryTest.ARestoreRecountsTheResultBytes`, which fails without the fix.
