# A tenant that was created during a backup was restored with the usage of lost jobs

**Found by** a tester of the operator's tools.

**How it showed.** The restored tenant had no job, but its usage counted five. After the batches were submitted again, it counted ten.

**Cause.** Only the tenants of the backup's first flush get a usage snapshot, and only their jobs are copied. The restore kept the copied record's usage for all others.

**Fix.** A tenant that the snapshot's index does not list starts from zero. The restore decides that, so it also holds for snapshots of 0.5.0. It costs nothing.

**Test.** `BackupRepairTest.ATenantThatWasCreatedDuringTheBackupStartsWithoutUsage`, which failed without the fix.
