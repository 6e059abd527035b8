# F37: an abandoned backup and a move blocked every revocation

**Found by** a review of the design, and shown by a tester of its leads.

**How it showed.** With a store group down, `cluster backup` was killed and a `tenant move` timed out. `tenant revoke` then timed out too, and the certificate kept running jobs.

**Cause.** The flush held the shard's shared lock while it waited for the stores, and no operator call ended with its caller. The move queued for the exclusive lock, ahead of all later calls.

**Fix.** [No lock is held during a flush, and a call ends with its caller](../../decisions/recording-facts.md#calls-and-locks) until its first commit.

**Cost.** A move makes a running flush start again.

**Tests.** `AbandonedCallTest.AFlushThatWaitsForTheStoresBlocksNoRevocation` and `AMoveEitherNeverStartsOrFinishes` failed on 0.5.0. `AFlushThatAMoveInterruptsStillStoresEveryJob` covers the new path.
