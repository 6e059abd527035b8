# A read-only disk on the leading coordinator stopped every key rotation

**Found by** an independent test of the backup's fixes. It was a regression of the fix for
[SEC-2](../backup/retired-generation-after-restore.md).

**How it showed.** `keys generate --immediate` kept failing with `IO_ERROR`, while the leader reported `serving` beside a
healthy standby.

**Cause.** A commit needs an entry in the generation log, or the log's invalidation. Both are writes, and the leader
only returned their error.

**Fix.** The leader resigns and returns `UNAVAILABLE`, so the client repeats the commit at the standby. It waits 5 s
before it campaigns again, and reports the failure until a write succeeds, which it tries every 2 s.

**Rejected.** Committing without the entry would let a restore revive a retired generation. Staying out of the election
would stop all jobs if every coordinator's disk were read-only.

**Cost.** One failover. If no coordinator of a shard can write, rotations still fail, and each coordinator resigns at
most once a minute, which interrupts the shard for up to 5 s.

**Test.** `GenerationLogTest.ALeaderThatCannotWriteItsLogResignsAndReportsTheFailure`, which fails without the fix.
