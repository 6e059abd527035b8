# Two nearly full metadata disks prevented a restart

**Found by** a tester of [the handling of faulty disks](../../decisions/metadata-faulty-disks.md), which introduced it (promise G7). Nothing is lost.

**How it showed.** Two of three disks had 3 MB free, and the cluster accepted jobs. After a power loss it served none in 60 s. 0.5.0 served within seconds.

**Cause.** The probe reports a disk with less than 4 MB free as full, and every start required a successful probe, although etcd's log is preallocated.

**Fix.** A node that a plan needs tries to resume on a full disk. The plan still omits it if it can, and a join, a bootstrap and a sole voter's start still need the space.

**Cost.** A start on a disk without any space can fail later than before. It counts as a failed start in either case.

**Test.** `test_metadata_nodes_restart_with_two_nearly_full_disks` in `python/tests/test_metadata_faults.py`, which failed without the fix. The tester's scenario serves again, with all five accepted jobs.
