# A backup fails if full stores have refused more than 32 MiB

**Found by** a review of [the fix for full stores](full-stores-block-backup.md), and reproduced in the simulator. **It is open.**

**How it shows.** The flush of a shard with more than 32 MiB of refused job records and compressed audit events waits for space. The backup
then fails with `UNAVAILABLE` after 60 s, and the previous one stays intact.

**Cause.** The shard returns those objects in one message.

**State.** A larger message only moves the threshold. Pages need a cursor for each shard and a split of large audit blocks, while the
set of refused objects changes between the calls. That was not built, because a mistake would omit data from a backup that succeeds.

**Test.** `FlushTest.KnownIssueAFlushReturnsMoreThan32MiBOfRefusedObjects`.
