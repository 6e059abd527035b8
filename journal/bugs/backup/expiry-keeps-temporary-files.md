# An expiry kept a killed backup's temporary files

**Found by** a tester of the operator's tools.

**How it showed.** On a file system without `O_TMPFILE`, `content/*/.keylease-*.tmp` still had a deleted tenant's results after `expire-backup --keep 1`.

**Cause.** The expiry listed only the files that a digest names.

**Fix.** Under its exclusive lock, no temporary file is in use, so it removes them all. Other files stay, because they may be the operator's. It costs nothing.

**Test.** `BackupRepairTest.AnExpiryLeavesNoFileWithADeletedJob`, which failed without the fix.
