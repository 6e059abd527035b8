# The memory of a store with a hung disk grows without a limit

**Found by** a tester of the core, who froze one store's file system under load (promise G7).

**How it showed.** The store grew from 60 MB to 1,803 MB in 200 s, at 5 jobs a second. No job failed.

**Cause.** `AsyncStore::Commit` queued every write with its content, and kept it after its call had ended. A sender's limit holds only until its calls time out.

**Fix.** A store refuses a write with `UNAVAILABLE` while 512 MiB wait for its disk, or 32 MiB once the disk has stalled for 5 s. The lower limit is not zero, so that a short stall of two stores delays small writes instead of failing them.

**Rejected.** Dropping the writes whose caller has left. `Commit` promises that a cancellation withdraws nothing, and the limit needs no such distinction.

**Cost.** One comparison for each write.

**Test.** `test_store_with_a_hung_disk_bounds_its_memory`, the former expected failure.
