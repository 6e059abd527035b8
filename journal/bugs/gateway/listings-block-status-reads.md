# A tenant's listings blocked its status reads

**Found by** a tester of [the window for listings and status reads](../client/remainders-without-tests.md#k48), which caused it. 0.5.0 had no window.

**How it showed.** With two stores of one group paused and eight `job list` calls open, `job status` of a queued job took 10 to 18 s instead of 0.1 to 0.3 s.

**Cause.** A listing keeps its permit while the coordinator waits for stores. Four of them filled the queue that status reads shared, although the status of an open job needs no store.

**Fix.** Listings and status reads have separate queues, each with its former bound.

**Test.** `StatusBacklogTest.WaitingListingsDoNotDelayTheStatusReadsOfTheirTenant` failed before the fix.

**Cost.** One gateway can have 4 listings and 128 reads at a coordinator, instead of either. The queues' metrics have the further label value `listing`.
