# One flipped bit in one store's tombstone erased every tenant's objects on all three

**Found by** a tester of the core, who flipped a chosen bit in a running store's memory.

**How it showed.** A tenant deleted one job, and the first byte of that tombstone changed from `t` to `d` in one store's change log. 12 s later, all 40 acknowledged results of two tenants were `DELETED` on all stores.
The same bit in the index made that store's tombstone hide them from readers.

**Cause.** A tombstone of one store is final for its peers and for readers. It had no checksum until RocksDB wrote it to a file, and rows stay in a write buffer until that has 16 MiB.

**Fix.** RocksDB keeps a checksum with each row of a write batch and a write buffer. A mismatch is corruption, so the store salvages its index from the files and compares every name. A tombstone also carries
a CRC-32C of its bounds, from the client that deletes or the store that lists it. A store verifies that before it applies one or serves its log, and a reader ignores a page that fails.

**Tests.** `MemoryCorruptionTest.AFlippedBitInAWriteBufferIsCorruption` and `IndexCorruptionTest.ATombstoneWithAFlippedBitDeletesNothing`. Both failed without the fix.

**Cost.** 4 bytes and a hash for each buffered row, and 5 bytes for each tombstone in a log or a page; the speed was not measured. 0.5.0 passes the new field on, and its own tombstones have none.

**Remains.** The index's own rows have no checksum while they are in RocksDB's block cache, which only its version 8 can protect, and adding one changes the format. A flip there can still reach a reader, or a peer that
compares every name. So can one in the coordinator before it sends a deletion.
