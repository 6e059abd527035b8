# After a restore, an earlier release's older backup cannot be replaced

**Found by** an independent test of recovery. **It is open,** and no fix has been tried.

**How it shows.** The backup is refused for an audit block whose events the cluster has.

**Cause,** from reading. The directory does not record that backup's order, so no group counts as intact, and blocks are compared by their
events only in intact groups.

**Test.** `BackupReplacementTest.KnownIssueAnOlderBackupOfUnrecordedOrderIsReplacedAfterARestore`.
