# SEC-2: a restore made a retired secret current again

**Found by** an independent test of recovery.

**How it showed.** After a backup, `keys generate --immediate` and a restore, a ward encrypted new records under the
compromised secret. A second host then made another generation 2.

**Cause.** Only the hosts that had seen the newer generation knew of it.

**Fix.** Before it commits a generation, a coordinator writes its number and its key restrictions to a log on its own
disk. A backup records each log's random identifier. The restore reads all logs, and sets `min_generation` in the
tenant's record, below which the service gives no plan and accepts no job or upload:

| The logs | `min_generation` |
|---|---|
| Are those of the backup, and have no later generation | Unchanged |
| Are those of the backup, and have a later one | One above it |
| Are not all those of the backup | Above the time in milliseconds |

It also abandons the uploads and the prepared generation of an affected tenant, and adds the logged restrictions.

**Rejected.**

- Making every tenant replace its keys after every restore. That was the first version. It stops all hospitals although
  few have rotated.
- Letting a host with the secret confirm its generation. A second host that missed the rotation would confirm it.
- A fixed distance above the backup's generation. Two restores of one backup would give the same number.

**Limits.** A copy of a log is recognized by a file's status change time, but a block-level snapshot is not. Neither is a
coordinator that was both added and removed between the backup and the restore. The restrictions of a lost log, and of a
tenant that is newer than the backup, are known only to the host that made them.

**Cost.** One synchronized file write per generation, and one call per coordinator in a backup, which waits up to 20 s
for a paused one. Clients of earlier releases cannot make the generation that follows a restore without complete logs.

**Tests.** `RestoreTest.NoHostRunsAJobUnderAGenerationThatMayHaveBeenRetired`,
`.AGenerationStaysUsableOnlyIfTheCoordinatorsLogsAreComplete` and `.ATargetThatWasWithdrawnAfterTheBackupGetsNoKey`.

## An incremental copy rolled the log back

**Found by** an independent test of the backup's fixes.

**How it showed.** `rsync -a` put an older copy of DIR back. The restore took the logs for complete, and a job ran under
the retired generation.

**Cause.** The anchor file never changed, so rsync skipped it and replaced only the log.

**Fix.** Each save rewrites the anchor with the digest of the entries. An older log does not match the present anchor,
and an older anchor gets another status change time.

**Cost.** A second synchronized write per generation. After a crash between the two, the log counts as lost.

**Test.** `GenerationLogTest.ALogThatIsRolledBackWithoutItsAnchorCountsAsLost`, which fails without the fix.
