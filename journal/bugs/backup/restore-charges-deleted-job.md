# A restore charged a tenant for a job that was deleted during the backup

**Found** once by an independent test of the core. After a restore and the deletion of all listed jobs, a tenant was
still charged the result bytes of one job. It had an overflow group, and had deleted jobs throughout the backup.

**Cause.** A deletion writes a tombstone to each of the tenant's home groups, and the backup scans the groups
independently. It can so have a job's record in one group, and its tombstone only in another. Coordinators treat that job
as deleted. The restore looked only at the record's own group, and counted it. This differs from
[the stale count after a loss of metadata](../metadata/result-quota-after-metadata-loss.md).

**Fix.** A job's record is not restorable if any home group of its tenant has its tombstone. That applies to existing
backups too. As before, the job's results stay in the stores until its tombstones are merged.

**Cost.** One lookup in memory per job and home group.

**Test.** `BackupTest.TheResultQuotaOmitsAJobThatIsDeletedInOneHomeGroup` writes that state into a backup, and shows the
same excess without the fix. The original backup was not kept, and the race itself was not repeated.
