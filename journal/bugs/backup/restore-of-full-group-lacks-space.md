# The restore of a full group to disks of the same size sometimes lacks space

**Open.** CI found it. `test_backup_of_a_full_group_restores_to_disks_of_the_same_size` failed in one of five whole runs, and in 3 of 60 runs
of that test side by side. The test is unchanged. The restore fails with `DISK_FULL` and loses nothing.

| Refused write | Free bytes | Reserved |
|---|---|---|
| 97,491 bytes | 8,474,624 | 8 MiB, the limit for keys and results |
| Not recorded, in three further runs | 8,470,528, 4,214,784 and 3,956,736 | The last two are near the circuits' limit of 4 MiB |

**A wrong guess.** The test measures the free space of `store-0`, which might not have had the result yet. In 44 runs the three disks differed
only by 49,152 bytes, and the failures did not depend on which one had more.

**Suspect, not confirmed.** `LocalStore`'s maintenance grows the index's purge reserve into the space of circuits and results, so a restore
competes with it at a time that varies. b65e0cf8 has no such reserve, and its failure rate was not measured.
