# With one full and one stopped store, a read blocks backups

**Found by** an independent test of recovery. **It is open,** and no fix has been tried.

**How it shows.** The backup fails with `UNAVAILABLE` after 60 s.

**Cause,** from reading. Only `DISK_FULL` marks an audit block as refused, and this write fails for lack of a quorum.

**Test.** `test_backup_succeeds_with_a_full_and_a_stopped_store`.
