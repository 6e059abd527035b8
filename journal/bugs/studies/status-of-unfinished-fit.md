# `study status` said `released` for an unfinished fit (part of F82)

**Found by** a tester of the studies, for five interrupted fits, in the aggregator's home.

**Cause.** Whether a fit needs another round follows from its totals, which only recipients open. Until a member contributes to the next round, the service holds the same messages for a finished fit and an interrupted one.
A recipient's status also fell back to that view if opening the totals failed for a moment.

**Fix.** A recipient's retryable error is returned. For others the text says that only recipients can tell. The `state` stays `released`, which is true of the round, because programs wait for it.
A message that ends a fit would be refused by every client of 0.5.0 that lists the round.

**Test.** `StudyCommandTest.AFitContinuesAfterItsMembersWereKilled` checks the text.
