# A store's restart failed a restore

**Found by** [the combined fault runs](../../decisions/fault-check.md), in one of three restores.

**Cause.** The metadata nodes are empty during the refill, so they cannot exclude a store, and each write needs all three. The client gave up after its usual 10 s. A repetition resumed the restore.

**Fix.** Each operation of a restore on the stores waits for the command's `--timeout`, 180 s by default. The restore writes little meanwhile, so the store's catch-up is short.

**Rejected.** Letting two stores suffice during a restore. It would be safe, since an absent record excludes every slot, but a store cannot tell empty metadata nodes from those that have lost their disks.

**Test.** `RestoreTest.TheRefillWaitsForARestartingStore`, which failed without the fix.
