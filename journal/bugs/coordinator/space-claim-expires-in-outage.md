# A space claim expires while its shard is unreachable (the rest of K26)

**Found by** a tester of [the space claims](shards-reserve-the-same-space.md).

**How it showed.** Shard 1 accepted a job of 86% of the free space, and its only coordinator was paused. After 31 s, shard 0 accepted a job of 43%. The first job then failed with `DISK_FULL`.

**Cause.** A shard forgot a claim that had not been repeated for 30 s, although the job is durable.

**Fix.** Only a message from its shard, or that shard's removal, ends a claim. The expiry also covered a withdrawal that was lost, or that a new leader never sends. So the holder of a claim that is 30 s old now asks
the shard for its usage each second, with the existing message, and lowers the claim to the response. A leader of 0.5.0, which refuses the message, has no claim.

**Cost.** The claimed space stays reserved for the whole outage. After a lost withdrawal, a shard's usage counts twice until it has once been zero. The protocol is unchanged.

**Tests.** `ShardedStoreSpaceTest.AClaimOutlastsAnOutageOfItsShardAndEndsWithItsJob` and `.AClaimThatIsNeverWithdrawnEndsOnceItsShardResponds` failed without the fix.

**Still open.** Claims are only in memory, so a shard that changes its leader during the other's outage lacks them. They would have to be stored in the metadata, which was not attempted.
To refuse jobs until every shard has responded would let one shard's outage stop the others. `ShardedStoreSpaceTest.KnownIssueANewLeaderLacksTheClaimOfAnUnreachableShard` is an expected failure.
