# A spare made an acknowledged study definition unreadable (F26)

**Found by** a tester of the fixes.

**How it showed.** Store 0 hung with the write of a gateway that then crashed. Stores 1 and 2 acknowledged another definition of that name. Store 1 lost its disk, store 0 resumed, and a spare took slot 1.
`study show` and the consortium's `study list` then gave `DATA_LOSS` for good, and the backup omitted the definition, although store 2 had it. With an empty store 1 instead of the spare, it survived.

**Cause.** A store that catches up [takes the version of a peer that is in sync](../../decisions/conflicting-writes.md). A candidate starts a new epoch, which excludes every slot, so it read no record and always abstained.
So did the slot's holder, if it returned with an empty disk while it was fenced.

**Fix.** The transaction that starts an epoch's record keeps which slots were in sync, as `was_in_sync`. A store in a fenced slot reads that, and counts those peers as in sync when it selects a version.
This is safe because that transaction also ends the grants of the earlier epoch, and every write of an epoch with a fenced slot needs both survivors. Such a store still copies both peers.

Two other sources were rejected on paper. The earlier record itself is gone as soon as one survivor calls etcd. A survivor's last reading of it may precede its own exclusion, and would then select the stray version.

**Tests.** `ConflictingWritesTest.ASpareTakesTheVersionOfTheSurvivorThatWasInSync` failed without the fix, as did 6 of the 40 seeds of `ConflictHistoryTest.AnAcknowledgedVersionOutlastsTheReplacementOfAStore`.
With it, 1,500 seeds passed. `ANameThatALostStoreMayHaveAcknowledgedStaysUndecided` had asserted the bug. It now first excludes the survivor, and keeps its assertions under the name below.

**Cost.** A candidate confirms the record in etcd periodically while it copies, as other stores do. The record has a new field, which a metadata node of 0.5.0 keeps within an epoch but does not set.
If such a node starts the epoch's record, the spare abstains as before.

**Remains.** The name stays undecided if the other survivor is excluded too before the conflict ends: after a second outage, or a candidate that was abandoned. The record then no longer says which survivor
took part in the write. Both versions are kept. `ConflictingWritesTest.KnownIssueANameStaysUndecidedIfNoSurvivorWasInSync` shows it.
