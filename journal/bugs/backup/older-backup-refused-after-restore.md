# After a restore, an earlier release's older backup could not be replaced

**Superseded** by [snapshots](../../decisions/backup-snapshots.md), which also end the open case.

**Found by** an independent test of recovery.

**How it showed.** The backup was refused for an audit block whose events the cluster had.

**Cause.** The directory does not record that backup's order, so no group counts as intact, and blocks were compared by their
events only in intact groups.

**Fix.** Audit blocks are compared by their events in every group. That needs no tombstone and no order: a block leaves only if the new
backup has each of its events. An object that the cluster has deleted still causes a refusal, because
[nothing proves](backup-order-from-clock.md) that deletion.

**Tests.** `BackupReplacementTest.AnOlderBackupOfUnrecordedOrderIsReplacedAfterARestore` fails without the fix.
`.ABackupOfUnrecordedOrderKeepsAnAuditEventThatTheClusterLacks` guards the refusal.

**Open.** An independent test of the fix showed that the refusal is the usual case, because every tenant must rotate its keys after the restore of an earlier
release's backup. `.KnownIssueAnOlderBackupOfUnrecordedOrderIsReplacedAfterARotation` expects it. An empty directory works, and nothing is lost.
