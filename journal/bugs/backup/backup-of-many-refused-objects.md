# A backup failed if full stores had refused more than 32 MiB

**Found by** a review of [the fix for full stores](full-stores-block-backup.md), and reproduced in the simulator.

**How it shows.** The flush of a shard with more than 32 MiB of refused job records and compressed audit events waits for space. The backup
then fails with `UNAVAILABLE` after 60 s, and the previous one stays intact.

**Cause.** The shard returns those objects in one message.

**Fix.** The shard returns pages of 16 MiB after a name, and splits a tenant's refused audit events into blocks of 8 MiB. With several shards,
the operator's command keeps the objects up to the least name at which a page ended, and continues there.

This had been put off because the set changes between the calls, and a mistake would omit data from a backup that succeeds. But an object leaves
the set only for the stores, or by its deletion, and the backup scans the stores afterward. A block whose first events were stored meanwhile gets
other boundaries, and each remaining event is still in a block whose name is at least its sequence. So the cursor needs no state, and survives a
change of leader.

**Rejected.** A larger message only moves the threshold. A list that the leader keeps for each flush, read by page number, is lost with the leader,
and a delayed first request could replace it between two pages.

**Tests.** `FlushTest.ReturnsMoreThan32MiBOfRefusedObjects`, which was an expected failure, `.ARecordThatNoPageHasIsInTheStores` and
`.ThePagesOfTwoShardsGiveEachObjectOnce`. No test has enough audit events to split a block.
