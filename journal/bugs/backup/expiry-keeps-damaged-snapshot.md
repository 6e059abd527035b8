# An expiry removed intact snapshots and kept a damaged one

**Found by** an independent test of the snapshots.

**How it showed.** A file that the newest snapshot lacked was corrupted. `expire-backup --keep 2` succeeded, and the older of the two kept
snapshots did not verify. The manual says that nothing is removed if a kept snapshot is damaged.

**Cause.** The expiry verified the objects of the newest snapshot, but only the pages of the others.

**Fix.** It verifies each kept file. Snapshots share their files, so each object is still read once.

**Test.** `BackupSnapshotTest.AnExpiryRemovesNothingWhileAnOlderKeptSnapshotIsDamaged`, which fails without the fix.
