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

## Jobs that finish and are deleted during the backup

A later independent test found this regression of the fix. With 200 batches that were read and deleted during a backup, and submitted
again after the restore, `job_count` was about 180. The backup has only a tombstone of such a job. It refuses the batch as `DELETED`,
but has neither the job's usage nor its revision. These options were considered and not built:

| Option | Why not |
|---|---|
| Undoing the fix | Charging twice for a batch is worse than omitting usage that followed the start of the backup |
| Counting tombstones | They do not show whether the snapshot counts the job, and lack the other fields of the usage |
| A snapshot at the second flush, minus the jobs that the backup lacks | It shortens the interval, but a job can still finish and be deleted before the last scan |

**Fix.** The `delete_job` audit event, which is committed with the deletion, has the job's usage and revision. The backup flushes
again after its last scan of the jobs, so it has the event of each tombstone. The restore adds the usage of each event whose job
has a tombstone and a revision after the snapshot's. It skips the events that were archived before the snapshot, because their
revisions may precede another restore.

**Cost.** An estimated 30 bytes per deletion before compression. A restore reads the audit blocks that followed the snapshot.
The count depends on the event, so an audit retention that is shorter than the backup's duration can still omit such a job.

**Test.** `RestoreTest.TheUsageCountsAJobThatWasDeletedDuringTheBackup`, whose earlier form was an expected failure.
