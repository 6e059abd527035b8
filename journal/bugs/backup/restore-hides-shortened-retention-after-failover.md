# F35 after a failover: a restore set an earlier, longer retention period and named nobody

**Found by** a tester of the fixes.

**How it showed.** A backup, a period of 3,650 days, a failover, a period of 30 days, and a restore with every coordinator's disk. The period was 3,650 days, and neither the restore nor `tenant list` named the tenant.

**Cause.** The restore [sets the longest of the logs' last entries](restore-reverts-shortened-retention.md), here the former leader's. It did so with an ordinary update, whose new revision replaced the 30 days in every ledger.

**Fix.** If the derived periods differ from the last known ones, which have the highest revision in the ledger and the logs, the restore records both under the new revision. The ledger keeps the shortest periods of a revision,
so the tenant is named, also by later restores, until an operator sets its periods. The entry is written before the update, for the expected revision, so that a restore that is killed after the update does not lose it,
and again afterwards for the actual one.

| Rejected | Why |
|---|---|
| Apply the 30 days | The logs are the same if a leader without the ledger set 3,650 days later, on rolled-back metadata. A wrong guess deletes results |
| Send no update if the logs disagree | The record may have a shorter period than an extension that only a log has |

**Cost.** After such a failover, the operator still has to repeat the update. Two writes of the directory's ledger per such tenant. No format changes.

**Test.** `LedgerRecoveryTest.ARestoreNamesATenantWhoseFormerLeaderLoggedALongerPeriod` failed without the fix. No test kills the restore between the two writes.
