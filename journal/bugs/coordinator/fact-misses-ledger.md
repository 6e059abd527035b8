# F33: a rotation whose command was killed never reached the ledger

**Found by** a review of the design, and shown by a tester of its leads.

**How it showed.** `keys generate` was killed during its drain, after the new generation had become current. Once the operator had undone a restore, a second host ran jobs under the retired one.

**Cause.** The only writer ran after a successful reply, and a drain replies `UNAVAILABLE`. A killed `tenant revoke`, `tenant delete` or `catalog withdraw` had the same gap.

**Fix.** [The shard records every fact of a committed record](../../decisions/recording-facts.md), whether or not a caller waits.

**Cost.** See the decision.

**Tests.** `LedgerHistoryTest.AGenerationIsRecordedDuringItsDrain` and `EveryCommittedFactReachesEveryFile`. Both failed on 0.5.0.
