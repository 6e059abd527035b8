# HANG-3: `tenant delete` freed nothing on full stores

**Found by** an independent test of the stores.

**How it showed.** With less than a sixteenth of each disk of group 0 free, `tenant delete` did not return and freed no
byte. The coordinator logged "delete results or add a store group".

**Cause.** The erasure waits until the tenant's record is copied to the stores, so that old metadata cannot bring back a
tenant without its objects. That copy of 575 bytes counted as an ordinary record, which a full store refuses. The
deletion of retired keys and of circuits waits for the same copy.

**Fix.** Objects under `records/` may use the whole reserve, as tombstones do. Each replaces an earlier copy, so their
total is bounded. If not even that fits, a copy of up to 128 KiB is stored in the index, whose log has
[space allocated ahead](stores-without-a-free-byte.md).

**Cost.** None outside full disks.

**Test.** `FullDiskTest.CopiesOfRecordsMayUseTheReserve`.
