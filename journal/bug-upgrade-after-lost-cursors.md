# An upgrade after a power loss sets a promoted spare's data aside (open)

**Found by** a run of `DiskHistoryTest.AReplacedStoreErasesItsObjectsOnceItIsTheSpare` with 40 other seeds, of which 5 failed.
It has been seen only in the simulator, on disks of this release without their history files.

**Cause.** A disk of an earlier release has no [history](bug-store-disk-of-another-history.md), so the upgrade derives one from the
incarnations in its log and its peer cursors. A cursor is not synchronized until the next write. If a spare is promoted, the group takes no write,
and all three stores lose power, the cursors in both directions can be lost. The spare's history is then its own incarnation alone, which
no peer knows. That was so in every failing run below. The simulated disk never writes back by itself, whereas Linux by default
does after about 30 s. By the same reasoning, a store that has just refilled an empty disk is affected. A disk with a recorded history is not.

| Between the promotion and the upgrade | Outcome with seeds 1 to 60 |
|---|---|
| The processes crash | Nothing is set aside |
| One write, then a power loss | Nothing is set aside |
| A power loss | 11 times, the spare sets its data aside and copies it again. The object stays readable |
| The same, and a peer's disk is lost | The same, 17 times |
| The same, and the replaced store is empty too | 17 times, the group waits for an operator. It serves the object once the spare's disk is emptied |
| A power loss and a lost disk, and the other peer is full and lacks the object | 9 times, the acknowledged object gives `NOT_FOUND`. Its only copy is in the spare's `set-aside/` |

This breaks COMP-1, and with a lost disk also G7 and P2.

**Avoiding it.** After a power loss, start the earlier release, wait until every store serves, and stop it before the upgrade.
According to the code, the catch-up writes the cursors again; this was not tested.

**Rejected fixes.** None was built.

| Option | Objection |
|---|---|
| Synchronize a cursor with a new incarnation | The test would pass, but the affected disks are written by the earlier release |
| Accept a disk without cursors | A foreign disk with a rebuilt index has none either, and its tombstones would delete results on all three stores |
| Compare objects | A disk from before a restore shares them with the restored group |
| Compare memberships | Names, addresses and epochs recur after a restore and in another cluster |

**Tests.** `DiskHistoryTest.KnownIssueAnUpgradeKeepsAPromotedSpareWithoutCursors` and
`.KnownIssueAnUpgradeKeepsTheOnlyCopyOnAPromotedSpareWithoutCursors` remove the cursors themselves. They show the bug with 60 and 59 of 60 seeds.
