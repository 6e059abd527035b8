# After a restore, a batch whose job had finished during the backup failed for good

**Found by** an independent test of the operator's tools.

**How it showed.** The job was `NOT_FOUND`. Its batch was accepted again, and failed with `DELETED`.

**Cause.** The backup had missed the job's record, but had its result and the tombstones around it, which refuse every
other attempt. Results without a record were also restored, and never deleted.

**Fix.** A restore omits the objects and tombstones of a job of which the backup has neither the record nor its
tombstone. That also corrects earlier backups.

**Cost.** One more hash per job in memory.

**Test.** `RestoreTest.ABatchWhoseJobFinishedDuringTheBackupRunsAgain`.
