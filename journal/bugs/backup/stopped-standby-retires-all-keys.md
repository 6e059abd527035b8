# One stopped standby during a backup made every tenant need new keys

**Found by** a tester of the operator's tools, at 0.5.0.

**How it showed.** The backup succeeded without a warning. No key changed and no disk was lost, but after the restore every job failed with `STALE_GENERATION`.

**Cause.** A snapshot had the identifiers of all generation logs or of none.

**Fix.** `cluster init` keeps each log's identifier in `DIR/generation-log-ids/`, and a backup uses it for a coordinator that does not respond. That is as good a proof: a log that still has an earlier identifier
has lost nothing since then. An outdated or damaged file only makes the comparison fail. Without the file, the backup warns.

**Limit.** A coordinator that is added after the backup still makes every tenant need new keys, because the snapshot cannot show that its log is its first.

**Cost.** One call per coordinator in `cluster init`.

**Test.** `LedgerRecoveryTest.AStoppedCoordinatorDuringABackupCostsNoTenantItsKeys`, which failed with the programs of 0.5.0.
