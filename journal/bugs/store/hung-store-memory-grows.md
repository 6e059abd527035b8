# The memory of a store with a hung disk grows without a limit

**Found by** a tester of the core, who froze one store's file system under load (promise G7).

**How it shows.** The store grew from 60 MB to 1,803 MB in 200 s, at 5 jobs a second. No job failed. The exhaustion of its machine's memory is extrapolated.

**Cause.** `AsyncStore::Commit` queues every write with its content, and keeps it after its call has ended. Presumably a sender's limit of 16 MiB holds only until its calls time out.

**Open.** No fix was tried. A store should bound its pending bytes, and drop the writes whose caller has left.

**Test.** `test_store_with_a_hung_disk_bounds_its_memory` expects the failure.
