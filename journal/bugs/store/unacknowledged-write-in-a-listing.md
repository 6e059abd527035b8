# A study listed a message that only one store had

**Found by** a reading of every caller of `List` and `Scan`, after [the decommissioning](../../decisions/decommissioning.md) had left the question open.

**The question.** A write that reached one store is unacknowledged, but a listing shows it if that store responds. While the store is cut off from its peers, the object appears and vanishes with the choice of replicas,
and for good with that disk. `Stat` and `GetByName` require two copies.

| Listed object | Can a client observe it against a promise? |
|---|---|
| Job record, state index, audit block | No. Each is written after its commit in etcd, and stays there until its write is acknowledged. The coordinator lists the union (G2, G3, G9) |
| Tombstone of a job | No. The deletion stays in etcd likewise |
| Result, key | No. A record names it only after its acknowledgment, and a backup restores none that nothing names |
| Part of an input, SEAL fingerprint | No. Both callers confirm it with `StatReplicated` |
| Entry of an uploaded key | Its key was acknowledged first. If the entry vanishes, the commit fails and the repeated upload sends that key |
| Circuit, plan | It counts toward a quota. A registration writes it again |
| **Message of a study** | **Yes.** The aggregator could close a round with a contribution that one lost disk then removes. That round would never complete (S3) |

**Fix.** A study's listing applies the rule of `Stat`. It then reads three stores, or two under a permit. The job path's listings do not change.

**Limits**, which were [fixed later](listed-message-vanishes.md). Two full stores that have recorded a refused message's name count as copies. Omitting them would hide an acknowledged message after one lost disk. In a decommissioning, a message can still vanish if
its store is cut off during both passes, and passes it to a peer before the last commit. The aggregator then needs a new round.

**Tests.** `HandlerTest.AStudyListsNoMessageThatOnlyOneStoreHas` failed without the fix. `InSyncTest.AListingOfTwoCopiesHasNothingThatOneLostDiskRemoves` shows both kinds of listing.
