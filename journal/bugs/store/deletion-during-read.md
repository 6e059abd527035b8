# An object that was deleted during its read was reported as corrupt

**Found by** an independent test of the operator's tools.

**How it showed.** On a link of 100 Mbit/s, a tenant deleted its jobs during a backup. That failed with `DATA_LOSS`: a result "fails verification on
every replica".

**Cause.** A store streams a large object, and sends zeros for the part that a deletion has released. The slow read had been hedged to all three
replicas, so all three replies failed their verification.

**Fix.** Every reader of the stores repeats such a read once, and then gets `DELETED`.

**Cost.** An object that is corrupt on all replicas is read twice before the error.

**Test.** `SlowStoreLinkTest.AnObjectThatIsDeletedDuringItsReadIsNotCorrupt`.
