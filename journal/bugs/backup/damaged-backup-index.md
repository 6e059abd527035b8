# A damaged index let a backup replace anything

**Superseded** by [snapshots](../../decisions/backup-snapshots.md).

**Found by** reading, in an independent test of recovery.

**How it showed.** With one byte added to the index, or without the index, a rebuilt cluster replaced the backup.

**Cause.** The replacement check passed on `DATA_LOSS`, so that a backup could repair a damaged one.

**Fix.** If the index or a page is unreadable, the backup is refused unless it would remove no intact file. The file
`.new` distinguishes an interrupted first backup from a lost index.

**Cost.** After such damage, backups usually need an empty directory.

**Test.** `BackupReplacementTest.ARebuiltClusterWithTheSameTenantsKeepsTheBackup`.
