# The restore of a full group to disks of the same size sometimes lacks space

**Found by** CI. `test_backup_of_a_full_group_restores_to_disks_of_the_same_size` failed in one of five whole runs, and in 3 of 60 runs
of that test side by side. The test is unchanged. The restore failed with `DISK_FULL` and lost nothing.

| Refused write | Free bytes | Reserved |
|---|---|---|
| 97,491 bytes | 8,474,624 | 8 MiB, the limit for keys and results |
| Not recorded, in three further runs | 8,470,528, 4,214,784 and 3,956,736 | The last two are near the circuits' limit of 4 MiB |

**A wrong guess.** The test measures the free space of `store-0`, which might not have had the result yet. In 44 runs the three disks differed
only by 49,152 bytes, and the failures did not depend on which one had more.

**A second wrong guess.** The purge reserve, which `LocalStore`'s maintenance grows. A listing of each disk's files showed 768 KiB
before the backup, after a good restore and after a failed one.

**Cause.** The same listing showed segments of 2,956, 3,976 and 4,180 KiB on the three stores, for 2,956 KiB of objects. A client repeats
a write that is slow, and also sends it directly to a replica to which it has been forwarded. The store appended each repetition, replaced the
first copy, and freed that up to a second later. It failed in 0 of 36 runs on a quiet machine, and in 1 of about 30 at a load of 120.
So any nearly full store refused writes early under load, and a slow disk got more to write.

**Fix.** A commit drops the content of a write that repeats another in that commit, or an object whose stored content verifies. A repetition
therefore still repairs corrupt content. Objects of 8 MiB and more are written before their commit and can still be doubled for a second, so
the restore also tries a refused object four times, a second apart.

**Cost.** One lookup in the index's Bloom filters per object above 2 KiB.

**Test.** `RepeatedWriteTest`. The failing test is unchanged.
