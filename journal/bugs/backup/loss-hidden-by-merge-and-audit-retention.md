# A merged tombstone and an expired audit log hid a lost job from the backups

**Found by** the author of [the comparison of snapshots](expiry-after-two-lost-disks.md), as a stated limit.

**How it showed.** A group lost two disks, and a saved result with them. Before the next backup, the tenant's tombstones were merged and the audit retention passed.
That backup reported no loss, `expire-backup --keep 1` removed the only copy, and `verify-backup` succeeded.

**Cause.** Where the event of a deletion could have expired, any tombstone counted instead. A merged one also covers lost names.

**Fix.** A job that a snapshot lacks is lost unless something proves its deletion: the audit event, a tombstone of exactly its name, or a tombstone
after the end of the tenant's `--retention`, when the job would be gone anyway. The rule is the same for a repeated comparison, so that special case went.

| Option | Objection |
|---|---|
| Hold the merge, or the audit retention, until a backup has seen it | A cluster without backups would lose its flat space, or keep events longer than it may |
| Compare the record's `result_bytes` with the sum over the snapshot's jobs | Deletions during the backup need new fields in their events, an accepted loss leaves a lasting difference, and old metadata disks agree with old stores |
| A marker that each backup writes to each group | A job can be on stores 1 and 2, and the marker on 0 and 1. The markers that solved this were [removed](../../decisions/backup-snapshots.md) |

**Cost.** If backups are further apart than the audit retention (6 years by default), a job that its tenant deleted behind the
[watermark](../../decisions/tombstone-merging.md) is reported as possibly lost. Its snapshot stays until the operator removes it. The end of a retention period is read from the operator's clock.

**Tests.** `BackupAfterOldDiskTest.ALossIsReportedAfterAMergeAndTheAuditRetention` and `AJobPastItsRetentionIsNoLossAfterAMergeAndTheAuditRetention`. Both failed without the fix.

## The false alarm stays

**Open.** In one history a tenant deletes a job, its tombstone merges, and its audit event expires. In another, two disks lose that job, and the same merge covers its name. The stores and both snapshots are then equal, so a comparison
of snapshots gives one answer for both. The answer "deleted" is what we had built first, and it removed the only copy of a result, as described above.

An exact answer needs a record of each deletion that outlasts the audit retention, which that setting forbids, or a digest of the living jobs in etcd. The latter is the second option of the table: it agrees with the stores after a
rollback of all disks, and after a loss of metadata, which rebuilds etcd from them. A false alarm keeps a snapshot and says why, so it is the lesser error.

**Test.** `BackupAfterOldDiskTest.KnownIssueADeletionWithoutItsAuditEventKeepsItsSnapshot`.
