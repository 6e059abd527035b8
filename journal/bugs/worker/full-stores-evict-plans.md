# Full stores made workers read their plans again

**Found by** a review of the design. A worker drops a task's plan and manifest after any permanent error, since a flipped bit in them could be the cause. That included `DISK_FULL` and `DELETED`, which only the stores return.
With full stores, a forest's plan of hundreds of megabytes would be fetched and parsed after every task.

**Fix.** Those two errors keep the cached objects. **Test.** `TaskTest.KeepsItsPlanWhileTheStoresAreFull`, which failed before. **Cost.** None.
