# After two lost store disks, an expiry removes the only copy of a result

**Found by** an independent test of the snapshots, on a local cluster.

**How it shows.** A job ran while `store-0` was stopped, and a snapshot saved its result. `store-1` then returned to an old disk, and `store-2`
lost its disk. The cluster started, and the job was `NOT_FOUND`. The next backup and `expire-backup --keep 1` both succeeded without a warning,
and the restored cluster lacked the result. Before the expiry, a restore without `--snapshot` would take the same incomplete snapshot.

**Cause.** The job's record is lost with its result, so nothing refers to a missing object. b65e0cf8 refused that backup.
[Snapshots](../../decisions/backup-snapshots.md) removed its proofs of deletion, and [assigned identities](../../decisions/assigned-disk-identity.md)
removed the stores' count of majority losses. The loss exceeds the assumption of one bad disk per group, but that is when a backup is needed.

| Option | Objection |
|---|---|
| Refuse an expiry that drops a job record which the newest snapshot neither has nor covers with a tombstone | Not built. Merged tombstones also cover lost names, so it works only until the next merge. A refused write could block every expiry, so it needs an override |
| Count majority losses again, record the count in each snapshot, and never expire the last snapshot before an increase | Not built. It changes the stores' protocol, and misses a return of the whole group to old disks |

**First fix.** The audit log already records each deletion, those by retention too. An expiry goes from the newest snapshot to the oldest, and
keeps each that has a job of which no kept snapshot has the record or the deletion's event. It keeps that snapshot instead of refusing:
a job that is deleted during a backup has its event only in the next, so with `--keep 1` and a retention period every expiry would be refused.

**Limits.** It compares jobs, not keys or circuits. A restore still takes the newest snapshot by default. If the audit retention may have
removed the event, a tombstone counts, with the objection above. The expiry now also reads the snapshots that it removes; that was not timed.

**Test.** `BackupAfterOldDiskTest.AnExpiryKeepsTheOnlyCopyOfALostResult`, whose scenario lost the result in 13 of 13 runs before the fix. The removed tests of the count also had a second loss during
the first disk's catch-up. No backup test has that timing.

An independent tester confirmed both directions on a cluster, and found one false alarm: if a short `--audit-retention` removes a deletion's
event and is then lifted, that job's snapshot is kept and named until the operator removes its file.

## Second fix: the backup records the loss

The first fix left three gaps: the default restore was silent, only jobs were compared, and the false alarm. The backup now compares its
snapshot with the previous one (`snapshot_losses`), and stores the result in its index. The expiry, the verification and the restore only read that.

| Object that the new snapshot lacks | It is no loss if |
|---|---|
| Job | The audit log has its deletion. Or it has a tombstone, and events from after the previous snapshot have expired |
| Audit event | Another block has it, or it has expired |
| Key, manifest, fingerprint, circuit | It has a tombstone. These are never merged |
| Any but an audit event | Its tenant is deleted |

"Expired" is read from the tombstone at the start of the tenant's audit log instead of from the present setting, which ends the false alarm
and needs no clock. A snapshot that is known to have lost data is compared again by each backup, without the exception for tombstones, so
the warning ends if a disk returns and never because evidence has expired.

**A wrong belief of the first fix.** A job that is deleted during a backup does have its event in that snapshot: both are one commit, and the
audit log is flushed and copied last. `DeletionsDuringBackupsAreNoLoss` checks that.

| Rejected | Why |
|---|---|
| Copy the lost objects into the new snapshot | The snapshot would not be a state that the cluster ever had: usage and quotas would disagree, and a hospital's later deletion of such a job gives `NOT_FOUND`, so it would stay in every backup |
| Refuse the backup | The work since the loss would have no backup either |
| Compare at each restore and expiry | It reads every snapshot, and sees less: merges and the audit retention remove evidence meanwhile |

**Limit.** A loss was hidden if, between two backups, the job's tombstones were merged and the audit retention also passed the first backup. [That is fixed](loss-hidden-by-merge-and-audit-retention.md).
