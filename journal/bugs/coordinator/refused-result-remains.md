# A result that a filling group refused outlived its job, and made backups fail

**Found by** an independent test of the stores, which filled the disks of several groups one after another under load.

**How it showed.** After every job was deleted, a new backup still had 45 results. For about 5 s after a refusal,
`cluster backup` also failed with `NOT_FOUND` for a job whose result was intact.

**Cause.** A write goes to the next group once two replicas answer `DISK_FULL`. The third may have kept the result, and
anti-entropy later spreads it. A job's deletion covered only the group of the reference. Until the copy spreads, a scan can
list it while a read finds two replicas without it, and the backup tolerated only `DELETED`.

**Fix.** A job's deletion removes its results' names in every group that has a quorum. A backup skips an object that two
replicas lack, and still fails if a record refers to it.

**Rejected.** Deleting the name right after the refusal: a full group also refuses a repeated write of an object that it
has acknowledged. Waiting for every group: one unavailable group would keep all deleted jobs in etcd.

**Limits.** The copy stays while its job exists. In a group that has no quorum at the deletion, it stays until the
tombstones are merged, after the submission window.

**Cost.** One tombstone per result and group instead of one per result, until they are merged. The exact count in
`CollectionTest.TombstonesFollowTheKeptJobsAndNotTheDeletedOnes` changed accordingly.

**Tests.** `OverflowGroupTest.ADeletionRemovesAResultFromAGroupThatRefusedIt` and
`BackupTest.SkipsAResultThatOnlyOneReplicaHas`, which fail without the fix.
