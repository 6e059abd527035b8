# A compacted index file kept a deleted tenant's small objects

**Found by** a run of all C++ tests under AddressSanitizer, in which one test failed.

**How it showed.** `TenantErasureTest.SmallObjectsLeaveTheFilesOfTheIndex` still found a circuit in a table file after 120 s.

**Cause.** The compaction's output existed, but its input had not been removed. The likely reason is a concurrent read that was using it:
RocksDB then looks for obsolete files only at its next flush or compaction, which an idle store never reaches.

**Fix.** After a purge, the store's maintenance makes RocksDB look for obsolete files, until no earlier version of the table is in use.

**Cost.** One directory scan per maintenance round in that time.

**Test.** That test, which has no deterministic trigger. On a busy machine, 18 of 160 runs exceeded 35 s without the fix. With it, one did, and
none found the content after 20 s.
