# With a wrong clock, a backup after a restore erased a newer backup

**Superseded** by [snapshots](../../decisions/backup-snapshots.md).

**Found by** an independent test of the operator's tools, from reading the code.

**How it showed.** A backup was taken with the operator's clock an hour ahead, a job ran, and a second backup went to
another directory. The first was restored. Once the submission window and the audit retention had passed, both set to 1 s,
a backup into the second directory dropped the only copy of that job's result. With a correct clock it was refused.
Before the audit events expired, the second backup's own audit block still caused a refusal.

**Cause.** The fix of [LOSS-2](backup-after-older-restore.md) ordered two backups by their start times.

**Fix.** After a restore, tombstones prove a deletion only for the restored backup itself, known by its identifier, or for
one that ended before it started. `DIR/backup-order` records that order for the latest 4,096 backups. If the order is
unknown, the backup is replaced only if no object of an active tenant is dropped. Times can only cause a refusal.

**Not chosen.** The identifier alone would be safe, but each restore would then end every older directory of a rotation.

**Cost.** Up to 530 kB in DIR. After a restore, an older backup that DIR does not list may be refused, and needs an empty
directory.

**Test.** `RestoreCommandsTest.AWrongClockDoesNotReorderBackups`.
