# A store group with two hung disks counted as full

**Found by** a reading of [K26's fix](backlog-fills-stores.md) (promise G7).

**How it showed.** Beside a group with too little room, a job got `DISK_FULL`, which clients do not retry, although the hung group had space.

**Cause.** A store with a hung disk reports zero writable bytes, and only a probe's response said why. The opposite mistake was beside it: one group without a quorum made the total unknown, which disabled the space check for all others.

**Fix.** Every response says whether the disk is stalled. The total is that of the groups that respond, and while any group is stalled a lack of space gives `OVERLOADED`.

**Cost.** While a group is down, a job that fits no group waits for the client's retry timeout instead of failing at once.

**Tests.** `StoreSpaceTest.AStalledGroupDoesNotCountAsFullBesideAnother` failed without the fix. `SimulatedGroupTest.AGroupWithTwoHungDisksOrNoQuorumIsStalledButNotAFullOne` covers the stores' side.
