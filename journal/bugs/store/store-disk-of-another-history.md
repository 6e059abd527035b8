# LOSS-4: one store disk of another history deleted results on all three stores

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md).

**Found by** an independent test of the stores.

**How it showed.** One store started with a disk from before a restore, or from another cluster that had deleted a tenant
of the same name. Within 15 s its tombstones reached both peers, which erased acknowledged results, keys and circuits.

**Cause.** A data directory recorded only its group's number, and a follower applies every tombstone of a peer. The same
held for objects, for a membership with a higher epoch, and for the `DELETED` that clients accept from any one store.

**Fix.** A disk records a `History`. Three stores that are all empty create one, so `init`, a restore and an added group
each get a new one without any message from the operator. Until two stores that hold slots agree on it, a store follows
nobody, takes no write, reports no tombstone and no membership, and only returns content by its digest. Peers' requests
carry the history. A store whose peers agree on another one moves its data to `set-aside/NNNNNN` and starts empty.

| Case | Decision |
|---|---|
| A machine snapshot with an old configuration | The disks vote. The configuration has only the cluster's identifier, which a restore keeps |
| A leftover disk beside two empty ones | With another cluster identifier, or none, it has no vote. Otherwise it is the survivor of two lost disks, and is copied |
| A disk of 0.3.0 or 2e55e21 | Its history is the set of random incarnations in its log and its cursors. Disks of one group share some, and others none, so the upgrade needs no coordination and already excludes a foreign disk |
| A spare | It votes only while it has a slot, because it may have been down since before a restore |
| Two disks from before a restore | The third has a later history of the same cluster, so all wait and name the disks |
| A corrupt history file | There are six copies in two files, which maintenance rewrites. Without any, the disk is set aside |
| A new `init` after the loss of all metadata | The stores keep their history, which is independent of the metadata's |

**Rejected.** An identifier of the history in each node's configuration is as old as a snapshot of the machine, and a
restore cannot rewrite it on other hosts. Treating a disk without an identifier as current reopens the hole.

**Limits.** An upgraded cluster has no cluster identifier, since an older copy of its directory would get a different one
and match no disk. There, two foreign or old disks of a group outvote the third, and two empty stores copy a leftover
disk that has no cluster identifier either, except in a group that is added after the upgrade, which gets one. The creation time only ever makes a node wait: if the clock went back
across a restore, one disk from before it needs an operator. If all three disks of a group are empty at once, they start a
new history, and an earlier disk that returns alone is set aside. So is a new disk of an earlier release that has
[lost its cursors](upgrade-after-lost-cursors.md) and differs from its peers.

**Cost.** A start takes one more round trip, or 0.5 s while a store of the group does not respond. Set-aside data uses
space until an operator removes it, except that of [deleted tenants](../coordinator/deleted-tenant-remains.md). There are two new files, and a new request
between stores. The first start after an upgrade reads the change log, at most 512 MiB.

**Tests.** `DiskHistoryTest` of tests/store, and `test_disks_of_an_earlier_release_are_set_aside_after_a_restore`.
