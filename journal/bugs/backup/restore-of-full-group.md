# The backup of a full store group did not restore to disks of the same size

**Found by** an independent test of the stores.

**How it showed.** Results filled group 0, circuits were registered, and a group was added. The backup passed its
verification, but `cluster restore` to empty disks of the original size failed with `DISK_FULL`, also when repeated.

**Cause.** Keys and results may not use the last eighth of a disk, and other objects may not use the last sixteenth. The restore
wrote objects in the order of the backup, so circuits that had used the reserve came before another tenant's keys.

**Fix.** The restore writes keys and results first, and everything else in a second pass. A full store also refuses an
object that it already has, so a repeated restore accepts `DISK_FULL` if two replicas have the object.

**Rejected.** Letting the restore's role use the reserve. The catch-up of the third replica would still apply the limit.

**Cost.** The restore reads the backup's pages once more.

**Test.** `test_backup_of_a_full_group_restores_to_disks_of_the_same_size`, which fails without the fix. The first version
of the repetition [counted names as copies](restore-on-one-store.md).
