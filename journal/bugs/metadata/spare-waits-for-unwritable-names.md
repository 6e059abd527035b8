# A spare's interrupted join does not resume beside a disk that is old and unwritable (open)

**Found by** a tester of the fixes to metadata restarts (promise G7). It is older than those fixes. Nothing is lost.

**How it shows.** The power fails while a spare joins. One of the two other disks is from before the replacement, and is full or read-only. The cluster stays down until that disk takes writes.

**Cause.** The spare starts only once both other members have stored the new names, so that one old disk cannot hide it from a restart. That node cannot store them.

**Not tried.** Names on fewer disks are unsafe: Spin refutes `NAMES_ON_ONE_DISK`. Whether the spare's own copy and one other suffice here needs a model with an unwritable disk.

**Test.** `test_metadata_spare_resumes_its_join_beside_an_old_disk_that_is_read_only` in `python/tests/test_known_metadata_issues.py`, an expected failure.
