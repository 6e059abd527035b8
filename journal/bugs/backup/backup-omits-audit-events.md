# A restore had changes without their audit events

**Found by** a reading of the backup's code.

**Symptom.** A tenant's quota changed continually during a backup. The restored tenant had 11 to 18 changes that its audit log
lacked, in four of four runs. The events from before the backup were there.

**Cause.** The backup copied the audit log before the tenants' records. A record also reaches the stores up to 2 s before its event.

**Fix.** The backup copies the records, has the coordinators flush, and then copies the audit log. A first version copied the log
twice, to omit the tombstones of a tenant deleted meanwhile. That was needless: a deleted tenant's log stays.

**Cost.** A third flush in each backup. The restored log can have the event of a change that followed the copy of the records.

**Test.** `StateAfterBackupTest.AChangeDuringTheBackupIsRestoredWithItsAuditEvent`.
