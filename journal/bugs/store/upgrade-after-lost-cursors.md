# An upgrade after a power loss set a promoted spare's data aside

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md), which also end the open case.

**Found by** a run of `DiskHistoryTest.AReplacedStoreErasesItsObjectsOnceItIsTheSpare` with 40 other seeds, of which 5 failed.
That was in the simulator, on disks of this release without their history files.

**Cause.** A disk of an earlier release has no [history](store-disk-of-another-history.md), so the upgrade derives one from the
incarnations in its log and its peer cursors. A cursor is not synchronized until the next write. If a spare is promoted, the group takes no write,
and all three stores lose power, the cursors in both directions can be lost. The spare's history is then its own incarnation alone, which
no peer knows. That was so in every failing run below. The simulated disk never writes back by itself, whereas Linux by default
does after about 30 s. By the same reasoning, a store that has just refilled an empty disk is affected. A disk with a recorded history is not.

| Between the promotion and the upgrade | Outcome before the fix, with seeds 1 to 60 |
|---|---|
| The processes crash | Nothing is set aside |
| One write, then a power loss | Nothing is set aside |
| A power loss | 11 times, the spare sets its data aside and copies it again. The object stays readable |
| The same, and a peer's disk is lost | The same, 17 times |
| The same, and the replaced store is empty too | 17 times, the group waits for an operator. It serves the object once the spare's disk is emptied |
| A power loss and a lost disk, and the other peer is full and lacks the object | 9 times, the acknowledged object gives `NOT_FOUND`. Its only copy is in the spare's `set-aside/` |

This broke the promise that the data of earlier releases opens, and with a lost disk also G7 and P2.

**Fix.** The earlier release synchronizes nothing random that both sides share and a restore does not copy. So there are two rules that are
safe for a disk of any history.

- The upgrade records a digest of each disk's names, object digests and tombstones in its history. A disk without cursors that no peer
  knows takes the group's history if that has its digest. It is then equivalent to an old copy of a peer's disk. This is the usual case,
  because cursors are lost only in a group without writes. The group must know its membership, and it drops its own identifiers, so that
  it admits no further disk.
- A disk with another digest is still set aside. In a history without a cluster identifier, a store then fills its entries without
  content from set-aside objects of the same name and digest, after each start. That adds no name and no tombstone. Until it
  has done so, its peers treat no name as unused for lack of content.

**Cost.** The first start after an upgrade reads the whole index. A store of an upgraded cluster with set-aside data opens that index
after its catch-up if it lacks content. A failed recovery is [retried](set-aside-recovery-not-retried.md).

**Open.** If the two disks differ and the third is lost, the group waits for an operator, and loses nothing. The same two states arise
from a restored disk beside one from before the restore, so they cannot be merged. Nor can the disk with cursors decide: if that store
was still catching up, it lacks even the names of acknowledged objects. Starting the earlier release once before the upgrade avoids it.

**On the real programs**, with disks of 2e55e21 from which a tool had removed those cursors:

| Disks | Outcome |
|---|---|
| Equal, and the third lost | The group serves. Without the fix it waits for an operator |
| Different | The disk is set aside, and the group serves |
| Different, one more start of the earlier release, and then the third lost | The group serves, and nothing is set aside |

**Rejected fixes.** None was built.

| Option | Objection |
|---|---|
| Synchronize a cursor with a new incarnation | The test would pass, but the affected disks are written by the earlier release |
| Accept a disk without cursors | A foreign disk with a rebuilt index has none either, and its tombstones would delete results on all three stores |
| Compare some objects | A disk from before a restore shares them with the restored group |
| Compare memberships | Names, addresses and epochs recur after a restore and in another cluster |

**Tests.** `DiskHistoryTest.AnUpgradeKeepsAPromotedSpareWithoutCursors`, `.AnUpgradeKeepsTheOnlyCopyOnAPromotedSpareWithoutCursors`,
`.AnUpgradeJoinsTwoDisksWithoutCursors` and `.SetAsideDataSuppliesContentThatTheGroupLacks` fail without the fix. With it they pass with
seeds 1 to 60, as does the test that found the bug. `.AnUpgradeSetsADiskWithoutCursorsAsideIfItHasOneMoreChange` and
`.AnEqualIndexDoesNotAdmitAMembershipFromBeforeARestore` test foreign disks.
`.KnownIssueAnUpgradeJoinsTwoDifferentDisksWithoutCursorsForEachOther` shows the open case.
