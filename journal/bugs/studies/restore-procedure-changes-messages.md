# The documented recovery from a restore wrote other messages (F67)

**Found by** a tester of the studies. The aggregator repeated two lost `keys generate` commands without a `sync` between them. The second list then had no predecessor, a repeated study another digest, and the members refused every later study.
A lost closure was not repeated at all, so a late member reopened a study that one holder had approved.

**Cause.** A repetition derived its message from the service's state, which the restore had changed.

**Fix.** The aggregator's home keeps its holder lists, definitions and closures in `studies/CONSORTIUM/sent/`, and a repetition uploads that copy. `create` also repeats the closure. A new list is refused while an earlier one is lost.

**Tests.** `ReplayTest.RepeatedStepsRestoreEveryGenerationAndStudy` and `ARepeatedCreationClosesTheStudyAsBefore`. They call the new functions, so the failure without the fix is that of the tester's script.

**Cost.** One file per step. Steps of 0.5.0, of another home or of a read-only one have no copy, and need a `sync` between two lists as before.

**Remains.** If a late member contributes and a holder syncs before the aggregator repeats its step, neither they nor the service can know of the closure. The holder that approved the first set must then refuse the second, or both could be released.
`KnownIssueAContributionBeforeTheRepeatedClosureBlocksTheStudy` shows it.
