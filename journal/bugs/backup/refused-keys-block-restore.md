# After a refused key upload, a backup did not restore to disks of the same sizes

**Found by** an independent test of the operator's tools.

**How it showed.** Two stores of 32 MiB refused `keys generate`, and the larger third kept the keys. The next backup had about
130 MB instead of 24 MB, and its restore failed with `DISK_FULL`.

**Cause.** The restore needed two copies of objects that the cluster had once.

**Fix.** A restore omits keys and results to which no manifest, manifest entry or job record of the backup refers. If one of
those cannot be read, it omits none. This covers existing backups too.

**Rejected.** Omitting from the backup what only one store has. After a lost disk, that includes acknowledged objects.

**Limits.** The backup still copies them. Refused circuits and plans are still restored.

**Cost.** Loading a backup reads each job record and manifest once more, and holds another hash per key and result.

**Test.** `BackupReplacementTest.ARestoreOmitsAKeyThatNothingRefersTo`, which fails without the fix.
