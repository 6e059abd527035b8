# LOSS-2: after an older backup was restored, the next backup erased a newer one

**Superseded** by [snapshots](../../decisions/backup-snapshots.md).

**Found by** an independent test of recovery.

**How it showed.** The weekly backup was restored. The nightly backup then dropped the only copy of 5 of 5 results.

**Cause.** As in [LOSS-1](backup-after-store-loss.md).

**Fix.** The proof of deletion refuses this at first, but not for ever: the restored cluster later deletes unused job
identifiers in ranges, and those tombstones cover the abandoned jobs. So each restore writes a permanent record under
`restores/` with the time of its backup. A cluster does not replace a backup that lacks such a record and is newer than
that time.

**Cost.** One small object per restore. The newer backup's directory can no longer be updated.

**Tests.** `BackupReplacementTest.ARestoreOfAnOlderBackupKeepsTheNewerOne`, and the seeded `BackupHistoryTest`.

## A restore by 2e55e21

That release wrote no record. An independent test suspected this case, and the real programs showed it: 2e55e21 restored the weekly backup, the
cluster was upgraded, and after a deletion and the submission window the nightly backup lost its only copy of a job.
A backup of that release has no marker, so it is now
[preserved](backup-after-lost-and-old-disk.md#the-first-successor-of-an-earlier-releases-backup). The same run then restored the
job from the subdirectory.
