# LOSS-1: a backup after a loss of the stores erased the good one

**Superseded** by [snapshots](../../decisions/backup-snapshots.md).

**Found by** an independent test of the operator's tools.

**How it showed.** A group lost its three disks while the metadata survived. The next backup replaced 73 objects with 2,
verified, and did not restore.

**Cause.** The replacement check compared only tenant names, which come from etcd. Nothing checked the records'
references.

**Fix.** Two checks precede the commit, and a refusal removes the files that it has added.

- Each object of the previous backup must be in the new one, under one of its tombstones, or of a deleted tenant.
- The backup must have each tenant's record, keys and circuits, each shard's record, and each succeeded job's results and
  plan. `verify-backup` and `restore` run this check too.

An earlier build may have saved an incomplete backup that is the only one, so `restore --accept-data-loss` restores it.

**Cost.** A backup reads the pages of both backups three more times, and holds their tombstones and a hash per object.
A cluster that has lost a referenced object gets no backup until it is restored or the reference is deleted. The
directory has an empty file `.new` until its first index.

**Tests.** `BackupReplacementTest.ALossOfTheStoresKeepsTheBackup` and `.ABackupThatLacksAReferencedObjectDoesNotVerify`,
and the seeded `BackupHistoryTest`.

## Merged tombstones passed as proof

**Found by** an independent test of the backup's fixes.

**How it showed.** After the loss, the hospital replaced its circuit and keys, and ran and deleted one job. Once the
submission window had passed, a backup succeeded, and dropped three results that nobody had deleted.

**Cause.** The coordinator merges tombstones by deleting every name that a group lacks, which included the lost ones.

**Fix.** A backup records the history of each group, and a restore records those of its backup and of the new disks. A
tombstone is proof only if this chain is unbroken since the previous backup. For a backup of an earlier release, the
group must still have the history that the upgrade derived.

**Limits.** A loss of all disks before the upgrade leaves no trace in the histories.

**Cost.** New fields in the index and the restore record, and two calls per store in a backup. The operator's
certificate may read a store's history. After such a loss, a real deletion is refused too, until a backup goes to an
empty directory.

**Tests.** `BackupReplacementTest.TombstonesThatFollowALossOfTheStoresProveNoDeletion`, which fails without the fix, and
`.ADeletionAfterARestoreLeavesTheBackup`.
