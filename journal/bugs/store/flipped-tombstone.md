# One flipped bit in one store's tombstone erased every tenant's objects on all three

**Found by** a tester of the core, who flipped a chosen bit in a running store's memory.

**How it showed.** A tenant deleted one job, and the first byte of that tombstone changed from `t` to `d` in one store's change log. 12 s later, all 40 acknowledged results of two tenants were `DELETED` on all stores.
The same bit in the index made that store's tombstone hide them from readers.

**Cause.** A tombstone of one store is final for its peers and for readers. It had no checksum until RocksDB wrote it to a file, and rows stay in a write buffer until that has 16 MiB.

**Fix.** RocksDB keeps a checksum with each row of a write batch and a write buffer. A mismatch is corruption, so the store salvages its index from the files and compares every name. A tombstone also carries
a CRC-32C of its bounds, from the client that deletes or the store that lists it. A store verifies that before it applies one or serves its log, and a reader ignores a page that fails.

**Tests.** `MemoryCorruptionTest.AFlippedBitInAWriteBufferIsCorruption` and `IndexCorruptionTest.ATombstoneWithAFlippedBitDeletesNothing`. Both failed without the fix.

**Cost.** 4 bytes and a hash for each buffered row, and 5 bytes for each tombstone in a log or a page; the speed was not measured. 0.5.0 passes the new field on, and its own tombstones have none.

## The block cache

RocksDB verifies a block when it reads it, and only its version 8 protects the cached copy. A compaction reads that copy too, and gives the flipped bit a new checksum.
`MemoryCorruptionTest.AFlippedBitInABlockOfAFileReachesNoLaterReadOrCompaction` failed that way.

| Option | Result |
|---|---|
| A checksum in each row | Changes the format |
| A cache that keeps a checksum per block | Not built. The cache sees opaque objects, so it would have to guess their buffers from the allocator's calls |
| **No block cache** | Chosen. Every read verifies its block, from the kernel's page cache |

CPU time in µs with 100,000 rows in one file, of which 2,000 are read; three alternating runs on a busy machine:

| | A cache | None, LZ4 | None, Zstandard |
|---|---|---|---|
| Read of a row | 2.5 to 3.0 | 4.6 to 4.9 | 7.1 to 7.6 |
| Read of a missing row | 0.8 | 0.7 to 0.8 | 0.9 |
| Seek | 3.4 to 3.6 | 5.2 to 5.6 | 8.2 to 8.4 |

A job of `store_benchmark jobs` takes about 1,100 µs in all. Its runs were too short to write a file, so they show no difference. A store needs 32 MiB less memory.

**Remains.** Each open file's index and Bloom filter stay in memory without a checksum, where a flip can hide a row from one store's reads. A flip in the coordinator before it sends a deletion is not detected either.
