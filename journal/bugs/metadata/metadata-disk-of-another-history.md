# HANG-14: one metadata disk from before a restore kept the cluster from restarting

**Found by** an independent test of the stores.

**How it showed.** After a restore and a later stop, one metadata node had its disk from before the restore. All three
stayed `recovering`, although two disks were intact.

**Cause.** The restart ranked logs of different histories by term and index. etcd derives its cluster and member
identifiers from the addresses, so it could not tell them apart either. By the same mistake, a rejoining member erased
such a log, its `member-names` were adopted if their epoch was higher, and the override could choose it.

**Fix.** A bootstrap has a random cluster token, so the log itself identifies its history. The roster and `member-names`
carry that identifier with the cluster's. A member with a quorum, or else two nodes with slots, decide which history is
current. A stopped node of another one moves etcd's directory to `set-aside/NNNNNN`, and the restart ignores its log and
names. The rules for several bad disks are those of [the stores](../store/store-disk-of-another-history.md). `init`, `up` and a
restore record the history in the cluster directory, and the override refuses any other log.

A cluster of an earlier release gets a random identifier in its roster at its first quorum. A log without it is then
set aside, unless its node saw it be current just before.

**Limits.** At that first start, a log from before a restore by 2e55e21 has the same identifiers as the current ones, and
is [recognized by its entries](old-metadata-log-at-upgrade.md). A log with other addresses is recognized. Three metadata disks from before a restore agree
with each other, and start beside the current stores.

**Cost.** `member-names`, the roster and `MemberState` have new fields, and the cluster directory has
`metadata-history.json`. A bootstrap or an upgrade writes the roster once more.

**Tests.** `DiskHistoryTest` and `SpareHistoryTest` of tests/metadata, and
`test_disks_of_an_earlier_release_are_set_aside_after_a_restore`.
