# A nearly full metadata node neither rejoined nor was replaced (rest of F54)

**Found by** a tester of [the fix for spares](spares-ignore-faulty-disks.md) (promise G7). 0.5.0 has it too. Nothing is lost.

**How it showed.** A restarted node with 30 MB free refused to rejoin, and the spare did nothing in 60 s with a timeout of 8 s.

**Cause.** A join needs 128 MB, but the probe reports a disk only below 4 MB. Between the two, the node published neither a disk error nor a failed start, so it seemed to make progress.

**Fix.** The refusal counts as a failed start. After the third, the spare's timeout runs.

**Cost.** Once space has been freed, the node waits up to 5 s for its next attempt.

**Test.** `test_metadata_spare_replaces_a_node_without_space_to_rejoin` in `python/tests/test_metadata_faults.py`, which failed without the fix. In the tester's scenario the spare now takes the slot.

The test at first passed only 7 of 16 concurrent runs. It set the disk's limit while the killed etcd could still hold its deleted files, which presumably left the node room to rejoin. It now waits until that space is free, and passed 24 of 24.
