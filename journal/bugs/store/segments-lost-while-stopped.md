# A store forgot the segments that were missing at its start

**Found** by a benchmark of [the repair](../../decisions/batch-copies.md), which "repaired" 400 MB in 0.45 s with 6 commits.

**Cause.** The disk's maintenance reports a missing segment once. The replica passed the report to its `Repairer`, which exists only after
the disk's identity is confirmed, and is replaced at each change of the membership. The first maintenance usually ends earlier, so the report was dropped.

**Effect.** The store said that it lacked nothing, so `cluster replace-store` would have erased a peer, and a spare could have reported a complete copy.
Only a read or the scrubber, at up to 256 objects a second, fetched the objects. No read was wrong.

**Fix.** The set of lost segments belongs to `AsyncStore`, which lives as long as the open disk.

**Tests.** Three cases of `SimulatedBulkCopyTest` remove the segments of a stopped store, and read every object once its status is complete. All three failed
with `DATA_LOSS` before the fix.
