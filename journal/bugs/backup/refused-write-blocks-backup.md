# A refused write and one lost disk made every backup fail

**Found by** an independent test of the operator's tools.

**How it showed.** Two full stores refused a circuit, and the third then lost its disk. Every backup failed with
`DATA_LOSS`, and all three stores stayed `degraded`. The regression tests showed too that no spare was promoted, and that
a listing with the content of such a small object never finished.

**Cause.** The full stores had recorded the name without content, and the new disk copied that name.

**Fix.** If a repair finds that none of the three has content, the store treats the name as unused in reads, scans and its
status. Within the assumption of one bad disk, such an object was never acknowledged. A corrupt copy counts as content, and a
peer that does not respond decides nothing. Nor does a candidate, whose predecessor may have the last copy.

**Rejected.** Removing the name, which two full stores would copy from each other without end. A tombstone would refuse the
repetition of the write. Skipping `DATA_LOSS` in the backup would leave the stores degraded, and hide real corruption.

**Limits.** The decision is in memory, for at most 100,000 names, so it is repeated after each start.

**Cost.** One more field in a scan's response. The repair still asks both peers for such a name every 4 s.

**Tests.** `MissingContentTest.ARefusedObjectDisappearsWithItsOnlyCopy` and `.ARefusedObjectWithoutACopyBlocksNoSpare`, which
fail without the fix.

## A backup that had copied the object

**Found by** reading, after the fix above. The next backup into that directory was refused, because the cluster neither had
the object nor had deleted it.

**Fix.** A backup may drop a circuit to which the previous one does not refer, and a plan that no job of the new one needs,
if the group's history is unbroken and it has the previous backup's [marker](backup-after-lost-and-old-disk.md).

**Test.** `BackupReplacementTest.ARefusedCircuitOrPlanLeavesTheBackup`, which fails without the fix. It adds the objects to
the backup directly.

## Other kinds of objects

| Refused object | Rule |
|---|---|
| Audit block | It may leave if the new backup has each of its events, which the coordinator writes again under another name |
| Object of an unfinished key upload, and an entry or another manifest of the current generation | As a circuit |
| Job record | It never leaves without a tombstone. A backup waits for the archival of each job whose record it has copied, so a missing one is lost |

**Rejected.** Dropping whatever a group with the marker lacks. A mistake in the marker's rules would then lose results.

**Cost.** A backup that misses an audit block decodes all of its own.

**Tests.** `BackupReplacementTest.ARefusedAuditBlockLeavesTheBackupIfItsEventsStay` and `.ARefusedObjectOfAKeyUploadLeavesTheBackup`,
which fail without the fix. `.AJobRecordThatTheClusterLacksKeepsTheBackup` replaces an expected failure that required the opposite.

## Records that look acknowledged

A refused SEAL fingerprint whose upload has expired looks like that of a retired secret. A refused public key of the current
generation, and any record of a prepared one, also look like acknowledged ones. The next backup needed an empty directory.

**Fix.** In a group with the marker, the backup drops such a record, and
[preserves the previous backup](backup-after-lost-and-old-disk.md#the-first-successor-of-an-earlier-releases-backup).
The manifest and the fingerprint of the current or retiring generation preceded a commit, so their loss still causes a refusal.

**Cost.** One subdirectory for the operator to remove.

**Test.** `BackupReplacementTest.ARefusedFingerprintOfAnExpiredUploadLeavesTheBackup`, which fails without the fix.
