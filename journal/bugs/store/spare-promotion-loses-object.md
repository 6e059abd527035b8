# A replacement by a spare could lose an object to the next bad disk

**Found by** Spin, as cases 3 and 4 of [spare stores](../../decisions/spare-stores.md), which were answered by letting a lost disk count
as bad for longer than the manual says. A review of the journal listed them as a suspected loss.

**How it showed.** With the manual's assumption, that a replaced disk stops counting once the promotion is committed, the
model has two counterexamples. Both also occur with the real stores in the simulator.

1. An object is on the lost store and on one survivor, and the survivors cannot reach each other. The spare is promoted,
   and that survivor loses its disk before any store learns of it. It catches up from the other survivor and the emptied
   old holder, and the object is reported as not found.
2. A store with a bad disk copies one peer, is cut off and is replaced. Much later the other peer has a bad disk and is
   at the old epoch, so the store completes its catch-up and serves without the object.

**Fix.** A promotion also waits until each survivor has copied the other under the fence, so the object is on both. A
catch-up ends only when a second poll of both peers finds the same processes at the same epoch; a peer that has restarted
is copied again. Both peers were then at that epoch at one instant, which one bad disk cannot cause.

The model now has the manual's assumption. It holds for 2 changes of membership with 0 and 1 restarts
before the acknowledgment (8.9 and 25.8 million states) and for 3 changes with none (62.6 million), and is violated
without either rule (`PROMOTION_BEFORE_SURVIVORS_AGREE`, `CATCH_UP_WITHOUT_SECOND_POLL`). The two rules mask at least three of the
older planted mistakes, so `run.sh mistakes` plants those in the protocol without them, under the wider assumption.

**Cost.** A catch-up takes one more poll, about 25 ms, and needs both peers to be up at one time. A promotion waits while
the two survivors cannot reach each other.

**Tests.** `SpareTest.ASurvivorMayLoseItsDiskAsSoonAsThePromotionIsCommitted`,
`AReplacedStoreDoesNotCatchUpInItsOldEpochFromALaterBadDisk` and `models.spare_store`.

Of the older planted mistakes, `COPY_BEFORE_FENCE`, `COPY_FROM_ONE_SURVIVOR` and `COPY_FROM_RECOVERING_PEER` were refuted
again on the final model. The search for `NO_EPOCH_COMPARISON` was stopped unfinished, and the others were not run on it.
