# Suspected losses in the stores

| Lead | Outcome |
|---|---|
| Two counterexamples of the spare-store model were answered by widening the assumption | Reproduced and [fixed](spare-promotion-loses-object.md) |
| No test would notice a missing `fdatasync` after direct writes | True of the tests, but no bug: every segment and every commit of the index is synchronized |

`SynchronizationTest` now makes the kernel's `fdatasync` fail on one thread, for the segments or for the index's log, and
expects the commit to fail. It covers direct and buffered segments, dedicated ones, objects in the index and deletions.
With the call removed from `PosixFile::Sync`, its two cases for segments fail. The simulated disk checks that the call
follows the write.
