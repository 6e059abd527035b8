# HANG-13, the remaining case: a flush of the index on a disk without a free byte

**Found by** reading, during the fix of [the other cases](stores-without-a-free-byte.md).

**How it showed.** Another program took every free byte of a store's disk. Deletions succeeded until the index's write
buffer of 16 MiB was full, and then failed with `DISK_FULL`.

**Cause.** Space is allocated ahead only for the current write-ahead log. At a full write buffer, RocksDB starts a new
log and writes a table file, and neither had any space.

**Fix.** The store decides when to flush. RocksDB's own limit is 256 MiB, and the store flushes at 16 MiB as before,
unless less than 1 MiB is free. It then keeps appending to the allocated log. A flush that was postponed, or that a
restart finds overdue, waits until the uncompressed rows would fit, so a flush that has failed is not repeated in a loop.

**Rejected.** Raising RocksDB's limit only on a full disk: the change itself writes an options file and the manifest.
Preallocated files for RocksDB: a flush needs several, of unknown sizes.

**Limits.** A tombstone is permanent, so no fixed space can hold any number of them. While not one freed byte reaches the
store, it has a 256th of the disk, at most 8 MiB, for its log. A deleted object takes about 100 bytes of that if a range
covers it, and about 400 otherwise; both are estimates from the names' lengths. Beyond that, the index closes until some space is
free. If the disk fills during a flush, the store reopens the index from its startup reserve.

**Cost.** Five property reads per 64 KiB of writes to the index.

**Test.** `FullDiskTest.IndexPostponesItsFlushUntilThereIsSpace`.
