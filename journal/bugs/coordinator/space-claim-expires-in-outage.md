# A space claim expires while its shard is unreachable (the rest of K26)

**Found by** a tester of [the space claims](shards-reserve-the-same-space.md).

**How it showed.** Shard 1 accepted a job of 86% of the free space, and its only coordinator was paused. After 31 s, shard 0 accepted a job of 43%. The first job then failed with `DISK_FULL`.

**Cause.** A shard forgot a claim that had not been repeated for 30 s, although the job is durable.

**Fix.** Only a message from its shard, or that shard's removal, ends a claim. The expiry also covered a withdrawal that was lost, or that a new leader never sends. So the holder of a claim that is 30 s old now asks
the shard for its usage each second, with the existing message, and lowers the claim to the response. A leader of 0.5.0, which refuses the message, has no claim.

**Cost.** The claimed space stays reserved for the whole outage. After a lost withdrawal, a shard's usage counts twice until it has once been zero. The protocol is unchanged.

**Tests.** `ShardedStoreSpaceTest.AClaimOutlastsAnOutageOfItsShardAndEndsWithItsJob` and `.AClaimThatIsNeverWithdrawnEndsOnceItsShardResponds` failed without the fix.

## A new leader lacked the claims

Claims were only in memory, so a shard that changed its leader during the other's outage admitted jobs for the claimed space. A shard now commits a claim to its `ShardRecord` before it responds.
The next leader treats it as 30 s old, and so asks its shard. To refuse all jobs until every shard has responded would have let one shard's outage stop the others.

A claim was also granted without an unreachable shard, which counted with its equal share. With three shards, two that missed each other's claims got half of the space each, beside what the third had: 14 chunks
were accepted where 12 fitted. A claim now needs every shard's commit.

**Cost.** One commit of the shard's record whenever a claim changes. While a shard is down, jobs above the equal share wait; with three shards, those between a third and half of the free space did not.
A leader of 0.5.0 keeps the field and ignores it.

**Tests.** `ShardedStoreSpaceTest.ANewLeaderKeepsTheClaimOfAnUnreachableShardUntilItsJobEnds` and `SpaceClaimTest.TwoShardsThatMissEachOthersClaimsDoNotExceedTheSpace` failed without the fix.
