# A restore charged for jobs that it had lost

**Found by** an independent test of the operator's tools.

**How it showed.** 200 batches ran while a backup started, and were submitted again after the restore. `job_count` was 224.

**Cause.** The tenant's record is copied last, so its usage counts the jobs that finished after the copy of the jobs.

**Fix.** The backup's index has each tenant's usage and revision from before the first flush. A job's record has the revision
that first counts it, its compute time and its input size. The restore adds the backup's later jobs to that usage.

**Rejected.** Counting all job records, because those of deleted jobs expire. The earlier usage alone, which omits restored jobs.

**Failed attempt.** Summing the sizes of `inputs`, which an archived record lacks.

**Cost.** About 15 bytes per job record. A backup of an earlier release keeps its excess.

**Test.** `RestoreTest.TheUsageCountsOnlyTheRestoredJobs`, which fails without the fix.
