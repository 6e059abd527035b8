# Two shards admit jobs for the same free space (the rest of K26)

**Found by** a tester of [K26's fix](backlog-fills-stores.md).

**Trigger.** The stores have 380 MB left, and tenants of two shards each submit a job of 231 MB. Without any fault, both are accepted and both fail with `DISK_FULL`, "cannot store the result".
On one shard, one succeeds and the other is refused.

**Cause.** `AdmissionRules::CheckStoreSpace` multiplies only the earlier reservations by the number of shards. The new job counts once, so each shard admits a job of up to all the free space.

**Rule.** The sum of what all shards can admit is at most the free space.

**Open.** No fix was built. Multiplying the new job's bytes too would always refuse a lone job above 1/N of the free space on N shards, although it fits.
Such a job needs a reservation that the other shards see, which is a change of the protocol.

**Test.** `KnownIssueTwoShardsAdmitJobsForTheSameSpace` expects the failure.
