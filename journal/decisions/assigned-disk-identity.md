# Only `init` and `restore` issue a disk's identity

**Problem.** Each store group voted on its own [history](../bugs/store/store-disk-of-another-history.md): three empty disks created
one, and two that agreed overruled the third. Nothing tied a group to the rest of the cluster, so a group from the other side of a
restore served its old data ([W9](../bugs/backup/undone-restore-keeps-later-group.md)). The votes took 1,549 lines in 20 files, with sets
of identifiers, loss counts, refill flags, a derived cluster identifier for added groups and a repair for that identifier. They left two
more known issues: an upgrade after a power loss, and set-aside data that named no cluster.

**Decision.** A disk has `(cluster_id, restore_epoch)`, as a TigerBeetle replica has its cluster in the superblock and in each message.
`init` and `restore` issue it, etcd records the epoch in each `StoreGroup`, and every request to a store names it. A store refuses
another epoch. Safety now rests on that one comparison. Everything else only decides when a store may repair itself:

| Question | Answer | Why |
|---|---|---|
| How does a store learn etcd's value? | From the epoch in any coordinator's request. The spare manager polls every store twice a second | It needs no new call, and also works while a takeover waits for store group 0 |
| Does a restart need a coordinator? | No: one peer with the same identity suffices, and an empty disk copies two peers | A leader that recovers etcd must read group 0 first. Copying issues nothing |
| How many disks are set aside without an operator? | One holder of a group | Two may have replaced the only disks with an acknowledged write. This also makes a paused coordinator from before a restore harmless |
| Three empty disks? | They wait for `init`, which assigns the recorded epoch | Volumes that failed to mount look the same, and an empty group answers `NOT_FOUND` for confirmed results |
| An added group with data? | It keeps data of the recorded epoch, and sets any other aside on all its disks | The cluster has confirmed nothing there. An old etcd may not know the group, but then the epoch matches |
| etcd has no epoch? | `init` takes that of the disks, by the majority rule of the metadata nodes | This is the upgrade, and the loss of all metadata. It runs in the operator's command, with every store responding |
| A restore's epoch? | The cluster directory keeps it until the metadata exists | See the wrong turns |

## Options

| Option | Outcome |
|---|---|
| Record each group's own history in etcd | Fixes W9, but keeps the creation by three empty disks and all votes. Not built |
| Set aside any data of a group that is being added | The direct fix. It misses whole groups and the metadata from the other side, and would set aside a group that an old etcd has forgotten. Not built |
| The coordinator polls, decides and sends assignments | It would have to run before a takeover, which may itself wait for the disk in question. Not built |
| The epoch in the frame handshake | A gateway connects before it knows the epoch, and a stamp would have to close connections. A request field costs 10 bytes |
| The epoch in each configuration | A restore cannot rewrite those on other hosts |
| A new epoch for a group that lost every disk | Its disks could then never be put back after `init` |

## Disks of earlier releases

The identity keeps the field numbers of the history, so the files of 0.4.0 open as they are, and their numbers become `legacy_ids`.
Such disks serve at once if they share one. `init` and `cluster upgrade` then stamp them: first the disks that join without a shared
number, then the matching ones, then the rest, so that a repetition finds the same members. A full disk serves without its stamp, and
etcd then records no epoch yet.

A directory from before 0.4.0 has no cluster identifier. Its disks get the one that 0.4.0 derived from the first metadata address for added
groups. A random one would need a new file, which older copies of the directory lack. Two such old clusters at one address share it; their
epochs still differ.

- **The power loss before an upgrade.** Two disks without a common number, beside a lost third, used to wait for an operator. They now join
  if one has no cursors and its membership is known. The lost disk is the one bad disk that the guarantees allow, and the manual's remedy, one
  more start of the old release, merged the same two disks without any check.
- **Set-aside data without a cluster.** Stamped disks always name theirs. For older data, a shared job, result or audit block still counts as
  proof, and is now recorded as the cluster's identifier. `cluster upgrade` lists the rest until each is claimed or removed. The proof by a restore
  record is gone with the histories in backups.

## Wrong turns

- The first plan let a restore take the identity of any disks that it found, to resume after an interruption. A restore that is refused
  for one leftover group would then have given that old epoch to the empty groups, and its repetition would have kept it.
  `UndoneRestoreTest.ARefusedRestoreDoesNotSpreadTheIdentityOfLeftoverDisks` covers that.
- The first version let an etcd without an epoch adopt any stamped stores, and took any group without a stamp for part of an interrupted upgrade.
  A tester who had written none of it got W9 again both ways, with disks of 0.4.0. A leader now refuses such an etcd if the stores' copy of its record has
  an epoch. The stamp's epoch is now a digest of every group's identifiers, so it shows which groups were upgraded together. That alone only made
  `cluster up` fail, while the running nodes still listed jobs without results. So a disk also notes that etcd has its epoch, and then refuses nodes that name none,
  except for a standby's probe and for the leader of an empty etcd at group 0.
- A stamp that failed on a full disk was first kept in memory only. With three such disks and a restart, etcd's epoch would have matched none.
- `RecoveryTest.DirectoryThatIsEmptiedWhileRunningIsRebuilt` hung in 2 of its first 5 runs. The closing store had left a segment in the new
  directory, which therefore looked like a used disk of another identity. Peers used to overrule that; now a coordinator does, and the test has one.
  Usually the test had passed without any reopening, so it now waits for that.

## Limits

- Disks from both sides of a restore, of which none has had the upgrade, are [told apart only by their content](../bugs/backup/upgrade-stamps-mixed-disks.md). Their identifiers say nothing about other groups.
- Three metadata disks from before the upgrade are refused beside upgraded stores even without a restore. A new `init` adopts the stores' records.
- Three disks from before the stamp do not match an etcd from after it.
- Until the stamp, an old disk of another cluster is not set aside; its group waits for `init` or `cluster upgrade`.

**Cost.** Three more polls per group and 500 ms, two rounds of calls to the stores in each `init`, and up to 500 ms before a disk of
another identity is set aside.

**Tests.** `DiskIdentityTest` has the scenarios of the histories' tests, except those of the loss count, which only backups read.
`UndoneRestoreTest` and `OldDiskTest` run the real programs. The simulator's fault histories now include a disk of another epoch on which every
name is deleted, and the fault check returns a disk from before its restore.

## Rules in 0.5.0

| A store's disk | What it does |
|---|---|
| Has the identity of a peer | It serves, even while no coordinator runs |
| Is empty | It copies the identity of two peers, or of one that has the epoch in the coordinator's requests |
| Has another epoch than those requests | It sets its data aside and copies the group's |
| Is one of several such disks, or of three empty ones | It changes nothing, and waits for an operator |

If etcd has no epoch, as after an upgrade or the loss of all metadata, `cluster init` takes the identity that two disks of
each group share, or that of the only one with data. Disks of an earlier release are matched by the random numbers that they
have in common, and stamped once. One that a power loss left without such a number joins its group if it has the same objects
and tombstones as a peer, or if the third disk is lost. Otherwise it is set aside, and supplies only content whose name and
digest the group has.

Each new etcd cluster has a random identifier too. A metadata node sets its log aside if two peers have another. If two logs
agree but another is of a later etcd cluster, all wait for an operator.
