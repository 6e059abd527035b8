# HANG-13: stores without a free byte stopped serving deletions and reads

**Found by** an independent test of the stores.

**How it showed.** Another program took every freed byte of the stores' disks for about 10 s. The ninth deletion closed
the indexes, and after a restart reads failed too.

**Cause.** A store released its two reserve files to the file system, where the other program took them. The index could
then neither append to its write-ahead log nor be opened.

**Fix.** On a nearly full disk, maintenance allocates a quarter of a reserve (up to 8 MiB) beyond the end of the index's
write-ahead log, which no other program can take, and tops it up from what deletions free. After a start it takes back
a quarter of the startup reserve, and leaves the rest for the index's flushes.

**Rejected.** A read-only index serves reads by digest, but cannot record an incarnation, so it counts toward no quorum.

**Limits.** A flush of the index needs free space, so it [waits for that](index-flush-without-a-free-byte.md). Each start can lose 128 KiB of the reserve to that program.

**Cost.** Two more system calls per maintenance round on a nearly full disk.

**Test.** `FullDiskTest.StoreDeletesAndRestartsWhileAnotherProgramTakesEveryFreedByte`.
