# A restore reported success on disks that it had not restored

**Found by** reading, in an independent test of recovery.

**How it showed.** A restore succeeded on stores that had a tombstone over the backup's jobs. It also succeeded, without
writing anything, after it had been interrupted and the old data directories had been moved back.

**Cause.** It checked the stores only for other objects, and took `DELETED` for success. It took the operator's marker as
proof that the stores had been refilled.

**Fix.** Every tombstone in the stores must be one of the backup's. A repetition continues only if the stores have this
restore's record, and the coordinators have the tenants' records that it wrote.

**Cost.** None.

**Tests.** `RestoreTest.StoresWithOtherTombstonesAreRefused` and `.ARepetitionOnTheOldDisksDoesNotReportSuccess`.
