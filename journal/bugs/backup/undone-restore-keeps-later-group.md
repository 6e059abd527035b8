# W9: undoing a restore kept the data of a later store group

**Found by** a reading of the procedure, and reproduced on a local cluster.

**Symptom.** After a restore, a store group and three tenants were added, and the restore was undone. When the tenants were created
again, two listed their six earlier jobs. Some results gave `NOT_FOUND`, and the next backup failed with `DATA_LOSS`.
With the new group's directories removed, the lists were empty and the backup succeeded.

**Cause.** Each group has its own history, and the later group has no earlier directories to put back. `cluster up` adds it again with its data.

**Rejected.** At first only the manual got the missing step. Refusing every added group that has data was rejected without a trial: old
disks of the metadata nodes and of group 0 would look the same, and the data is then needed.

**Fix.** [All disks have the restore epoch that etcd records](../../decisions/assigned-disk-identity.md). That tells the two cases apart: an
added group keeps data of this epoch, and sets any other aside.

**The same cause** let these mixtures serve. Each is now refused, and nothing changes until the right directories are back:

- one whole group from the other side of a restore;
- all stores, or all metadata disks, from the other side;
- groups from both sides under a new `init`;
- two empty disks beside one from before a restore, which they copied;
- metadata, with or without some groups, from before an upgrade beside stores that have had it.

**Tests.** `UndoneRestoreTest`, of which `TheJobsOfALaterStoreGroupAreSetAside` replaces the expected failure. Its first four tests fail without the fix, that one with a
job that reappears. See also `IdentityAssignmentTest`, and
`test_a_restore_can_be_undone_after_a_store_group_was_added` for disks of 2e55e21.
