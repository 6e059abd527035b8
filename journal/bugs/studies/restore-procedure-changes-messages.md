# The documented recovery from a restore wrote other messages (F67)

**Found by** a tester of the studies. The aggregator repeated two lost `keys generate` commands without a `sync` between them. The second list then had no predecessor, a repeated study another digest, and the members refused every later study.
A lost closure was not repeated at all, so a late member reopened a study that one holder had approved.

**Cause.** A repetition derived its message from the service's state, which the restore had changed.

**Fix.** The aggregator's home keeps its holder lists, definitions and closures in `studies/CONSORTIUM/sent/`, and a repetition uploads that copy. `create` also repeats the closure. A new list is refused while an earlier one is lost.

**Tests.** `ReplayTest.RepeatedStepsRestoreEveryGenerationAndStudy` and `ARepeatedCreationClosesTheStudyAsBefore`. They call the new functions, so the failure without the fix is that of the tester's script.

**Cost.** One file per step. Steps of 0.5.0, of another home or of a read-only one have no copy, and need a `sync` between two lists as before.

## A contribution before the aggregator's repetition

`restore_reopens_closed_study` still failed: a late member contributed and a holder closed the study with it, before the aggregator had repeated anything. The holder that had approved the first set must refuse the second,
and both sets in the history made the overlap rule refuse every later study.

| Option | Result |
|---|---|
| A holder abandons its set once enough others have approved the second | Safe only after k − quorum + t approvals, which is already a quorum at 3 of 7. Both sets would also stay in the history |
| After a restore, open studies take no contribution until the aggregator acts | Stops every study that was never closed, against the procedure of 0.5.0 |
| The ledger keeps the whole closure, and the restore writes it | Up to 18 kB per study in a file that every command exchanges |
| **The ledger keeps the closure's members** | Chosen. A holder closes a study only once all members have contributed, so refusing the others suffices |

The gateway adds the members to the audit event's request, and the coordinator saves them before the closure is written. It refuses another member's contribution while the round has neither a closure nor an approval.
Beside one, the contribution is stored and not confirmed, as before, because the `sync` of 0.5.0 fails while it cannot repeat its saved one.

**Test.** `StudyCommandTest.ARestoreThatLosesAClosureAdmitsNoFurtherMember`. The tester's script exits with 1 before the fix, and with 0 after it.

**Cost.** One write of the ledger per `close`, and about 50 bytes in it for each of a consortium's last 128 closures. Gateways and coordinators of 0.5.0 ignore the new fields.

**Remains.** If every copy of the ledger precedes the closure too, nothing can tell the late member or the service of it. `KnownIssueAContributionBeforeTheRepeatedClosureBlocksTheStudy` shows that on a board without a ledger.

No protocol can finish that study in general. Take 3 of 7: holders 1 to 3 approve the first set A, everything but their logs is rolled back, and 4 to 7 approve the full set B. The last four see exactly a study that was never closed,
in which S3 makes them approve. Now a set needs five approvals, so some holder must approve both. Holder 1 cannot exclude that 6 and 7 are dishonest and have also approved A, which is then released.
Holder 4 cannot exclude that 2 and 3 are dishonest and have also approved B. In either case the second total reveals the late member's contribution, against S1.
