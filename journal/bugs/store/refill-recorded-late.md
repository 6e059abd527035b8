# A store served before it had recorded the end of its refill

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md).

**Found by** reading, and reproduced in the simulator.

**How it showed.** A store with a new disk reported that it served, and crashed within 0.5 s. Another store's disk was then replaced,
and the group counted a [majority loss](second-disk-lost-during-catch-up.md), although it had lost nothing.

**Cause.** The store cleared `is_refilling` on its disk only at its next check of the history.

**Fix.** Its status waits for that write, unless the disk is full. Its responses count toward quorums as before.

**Cost.** A refilling store checks every 20 ms, and reports that it serves one write later.

**Test.** `MissingContentTest.ALossIsNoMajorityLossOnceTheLastReplacementServes`, which fails without the fix.
