# Undoing a restore keeps the data of a later store group

**Found by** a reading of the procedure, and reproduced on a local cluster.

**Symptom.** After a restore, a store group and three tenants were added, and the restore was undone. When the tenants were created
again, two listed their six earlier jobs. Some results gave `NOT_FOUND`, and the next backup failed with `DATA_LOSS`.
With the new group's directories removed, the lists were empty and the backup succeeded.

**Cause.** Each group has its own history, and the later group has no earlier directories to put back. `cluster up` adds it again with its data.

**State.** The procedure now has the missing step, but nothing detects its omission. Refusing to add a group that has data was
rejected without a trial: old disks of the metadata nodes and of group 0 would look the same, and the data is then needed.

**Test.** `StateAfterBackupTest.KnownIssueUndoingARestoreDiscardsTheJobsOfALaterStoreGroup` expects the failure.
