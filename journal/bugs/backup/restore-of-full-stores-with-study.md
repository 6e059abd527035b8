# A verified backup of full stores with a study could not be restored

**Found by** a tester of the operator's tools.

**How it showed.** The stores held a study, filled with results, and then took circuits into their reserve. The restore to empty disks of the same size failed with `DISK_FULL` on a payload.

**Cause.** A store denies the reserve to keys, results and studies. The restore [wrote only the first two first](restore-of-full-group-lacks-space.md), from a second copy of that rule.

**Fix.** `MayUseReserve` decides both the store's limit and the restore's order. It costs nothing.

**Test.** `test_backup_of_full_stores_with_a_study_restores_to_disks_of_the_same_size`, which failed on 0.5.0.
