# With one full and one stopped store, a read blocked backups

**Found by** an independent test of recovery.

**How it showed.** The backup failed with `UNAVAILABLE` after 60 s.

**Cause.** Only `DISK_FULL` marked an audit block or a job record as [refused](full-stores-block-backup.md), and this write fails for
lack of a quorum.

**Fix.** `UNAVAILABLE` counts as a refusal too if a home group of the tenant has a quorum, but no writable bytes. The backup then takes
the object from the coordinator. The object stays in etcd, and its write is still repeated.

**Rejected.** Reporting `DISK_FULL` for such a write. The stopped store may have accepted it, and every other writer would see the change.

**Cost.** Such a backup waits for a write's timeout of 10 s, and up to 10 s more for a second complete store. An independent test measured 21 to 80 s,
against 1 to 4 s without the faults.

**Test.** `test_backup_succeeds_with_a_full_and_a_stopped_store` fails without the fix.
