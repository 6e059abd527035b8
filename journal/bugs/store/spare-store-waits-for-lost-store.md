# A spare store is never promoted if another store restarts after the loss (F57)

**Found by** a tester of the storage (promise G7).

**How it shows.** One store is lost, and another restarts before the spare has finished, as in a power loss that one machine does not survive. The spare keeps saying that it is taking the slot. The loss of a second machine stops the cluster.

**Cause.** A promotion needs survivors that have copied both peers since their start (`HasCopiedBothPeers`), and one of those is the lost store. That is the price of exempting inputs from the [in-sync set](../../decisions/in-sync-set.md).

**Open.** No fix was tried. The spare could be promoted once every input that was admitted before the loss is deleted or on a survivor.

**Test.** `test_spare_replaces_a_lost_store_after_another_store_has_restarted` expects the failure.
