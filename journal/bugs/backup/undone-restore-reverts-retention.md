# Undoing a restore reinstated a lifted retention period

**Found by** an independent test of the operator's tools.

**How it showed.** `--retention 0` followed a restore. The earlier directories were put back, and a result was deleted under
their period of 30 s.

**Cause.** Only `cluster restore` [applied the recorded periods](restore-reverts-retention.md).

**Fix.** The coordinators' [`acknowledged-keys`](retired-generation-after-undone-restore.md) also has both periods, with
a revision that each change raises above the record's and the file's. A shard gives a record with a lower revision the
longer of each pair, before its first sweep. It never shortens one.

**Rejected.** Applying the periods in `cluster up` and `cluster init`, which the first sweep can precede.

**Limits.** Those of that file. A period that was shortened after the restore must be shortened again.

**Cost.** New fields in the file and the record. One synchronized write on each coordinator per new tenant and per change of a
period.

**Test.** `GenerationLogTest.UndoingARestoreShortensNoRetentionPeriod`, which fails without the fix.
