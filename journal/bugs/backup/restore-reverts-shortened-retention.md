# F35 and K58: a restore, or its undoing, silently reverted a shortened retention period

**Found by** a tester of the operator's tools (F35), and by reading the journal (K58).

**How it showed.** Periods of 30 days and one year followed the backup. After the restore they were "never" and six years, and nothing said so.

**Cause.** A restore [only extended periods](restore-reverts-retention.md), because every copy of the ledger may lack a later extension, and a wrong guess deletes results.

**Fix.** A coordinator writes each change of the periods to its generation log before it acknowledges it. If the logs are those of the backup, the last change is the last entry of one of them.
The restore then sets the longest of those entries that follow the backup, with an audit event. Otherwise the longer period stays.

The ledger keeps the shortest as well as the longest period of a revision. `cluster restore` and `tenant list` name each tenant whose record has a longer one, until `tenant update` sets its periods.

| Rejected | Why |
|---|---|
| Trust the ledger's highest revision | A union cannot show that it is complete |
| Take the logs' highest revision | A leader that lacked the ledger gives a later change a lower revision |

**K58: no further fix is possible.** Undoing a restore runs no command and has no snapshot with the logs' identifiers, so nothing proves that a shorter period is the newest. A tenant that was created after the restore has its
keys and circuits only on the disks that were moved away. Neither is forgotten: `tenant list` names both, and the lost tenant's name stays reserved.

**Cost.** Two synchronized writes per change. A coordinator that cannot write them invalidates its log or resigns, as for a rotation. A change that 0.5.0 acknowledged is in no log, so it is named and not applied. If a leader of 0.5.0 extends a period after
one of this release has shortened it, only the ledger prevents the shorter one. New fields in the log and the ledger, which 0.5.0 keeps or ignores.

**Tests.** `LedgerRecoveryTest.ARestoreShortensAPeriodAgainIfTheLogsProveThatItIsTheNewest`, `ARestoreKeepsTheLongerPeriodIfEveryLedgerMayLackALaterOne` and `TheListNamesWhatUndoingARestoreHasForgotten`. All failed on 0.5.0.
