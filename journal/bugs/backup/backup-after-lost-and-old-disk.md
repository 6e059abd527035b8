# After one lost and one old disk, a backup erased the only copy of results

**Superseded** by [snapshots](../../decisions/backup-snapshots.md).

**Found by** an independent test of the operator's tools, as a lead, and then shown on the real programs.

**How it showed.** One store was down while 30 jobs ran and were backed up. A second lost its disk, and the third returned to a
copy from before the jobs. That exceeds the assumption of one bad disk per group, so the cluster loses the jobs, and the next backup
is refused. After the tenant had deleted a later job and its submission window had passed, a backup succeeded and dropped all 30.
A snapshot of all store and metadata disks had the same effect.

**Cause.** Merged tombstones cover unused names, and the lost names look unused. A backup distrusts tombstones after
[two lost disks](backup-after-two-lost-disks.md), but an old disk has the group's history, so no loss is counted. Any other lost
object, such as a plan or an audit block that has not expired, still caused the refusal.

**Fix.** Each backup writes a marker, an object with a random identifier, to the stores of each group. It first compares each of those
stores with its pages, so a marker is only on disks that have every object of the backup or its tombstone. Keys and results are not
compared, because a merge keeps those of a job that has a record. The next backup trusts a group's tombstones only if it finds that
marker. The stores keep the invariant:

- A catch-up copies a marker after the objects that preceded it.
- A store that is too full for records copies only a marker's name, which does not count.
- The salvage of a damaged index omits the markers.
- A restore writes the backup's marker and all earlier ones last, after the same comparison.

The marker also guards the rule that lets a [refused circuit](refused-write-blocks-backup.md) leave a backup. No record refers to
an earlier version of a circuit either, so old disks could make a backup drop one.

| Rejected option | Reason |
|---|---|
| A backup records each disk's position in its log of changes, and the next one requires two disks that continue from there | It refuses after two ordinary disk replacements |
| A backup directory remembers a refusal | It misses a deletion that precedes the first backup after the loss |
| Audit events prove a deletion | They expire |
| A marker by a quorum write | It also reaches a store that is still catching up, or disks that were reverted during the backup |

**Cost.** A backup and a restore scan the names of the records once more on each store. Markers are never deleted, because any copy of a
backup may need its own: each backup adds one index row to each store, and 18 bytes per group to later backups. The operator's
certificate may write markers. A backup of an earlier release has none, so its first successor relies on the histories alone.

**Tests.** `BackupAfterOldDiskTest` and `BackupMarkerTest`. A reviewer disabled the marker check, and the three cases that then expected a
refusal failed.

## A newer disk returned the marker

A disk from before the loss that was put back after the merge brought the marker along, while the tombstones deleted its objects.

**Fix.** A marker's name starts with the time of its write. A store that has copied both peers has each marker of its group, so before it
serves, it deletes the unused marker names that precede its start. The loss of a marker then spreads with the other tombstones. A backup
takes a name after the last tombstone of each store, and a restore gives all markers new names.

| Rejected option | Reason |
|---|---|
| The coordinator deletes those names before each merge | Merges are frequent, and each would race with a backup's write. Disks change only at a start |
| The store deletes them just after it begins to serve | With its clock an hour ahead, it deleted the name of the next marker |
| Sequence numbers instead of times | Old disks cannot know how far the lost ones had counted |

**Cost.** Each start scans the markers and commits tombstones, up to one per marker. A marker's name can still be deleted by mistake: if its
write outlasts a whole catch-up, or if a store whose clock is ahead ends its catch-up unseen by the backup and its peers. The next backup is
then refused, and nothing is lost. The rule does not act if a store's clock at its start precedes the time in the marker's name.

**Tests.** `BackupAfterOldDiskTest.ANewerDiskThatReturnsAfterAMergeProvesNoDeletion`, which fails without the fix, and
`MarkerWriteTest.AMarkerSurvivesRestartsOfAStoreWhoseClockIsAhead`.

## Stores that lag or are full

An independent test of recovery found a regression. With one store down and another lagging, no two had all records, so the backup failed
after 60 s. And a full store that had records only as names got the marker after 5 s, and kept it when the other two disks were lost.

**Fix.** A name without content counts as missing. If no two stores have everything within 10 s, one suffices. Any two others
that together have everything get one part of the marker each, and it counts only with both parts. An object that two of three responding
stores lack is a refused write, and is not required of them.

**Failed attempt.** Without that exemption, only the store with a refused write got the marker, and the loss of its disk caused a refusal.

**Cost.** Such a backup takes 10 s longer. If the only disk with the marker or a part is lost before a peer has copied it, the next backup
needs an empty directory.

**Tests.** `MarkerWriteTest`, whose first three cases fail without the fix.

## A reverted tenant record

The same test returned group 0 and the metadata to a snapshot. The old record's retention deleted a result in group 1, which had its
marker, and the backup dropped it. Record copies were exempt from the comparison, because a restore changes them. They now count in a
group that has lost the marker. `BackupAfterOldGroupTest.ARevertedTenantRecordKeepsTheBackup` fails without that.

## The first successor of an earlier release's backup

That backup wrote nothing to the stores. Take two clusters with the same backup of a job. One deletes the job, the other loses it to old
disks, and both then merge their tombstones and expire their audit events. They have the same objects, tombstones and history, so no
comparison with the backup can accept the first and refuse the second. Refusing both was rejected: after every upgrade, it would stop each
scheduled backup until an operator acts, for a case that needs two bad disks.

**Fix.** The backup need not decide. If it would drop an object or an audit event of a backup without a marker, other than a deleted
tenant's objects, it first preserves that backup in a subdirectory, and reports it from then on. It links the files into `.preserving`,
synchronizes them, renames that directory, and only then replaces the index. A loss that is evident still causes a refusal.

**Cost.** Most upgrades leave one such subdirectory, with data that tenants have deleted, until the operator removes it. Without hard
links it is a full copy; no test covers that fallback. An earlier release refuses to write to a directory that has one.

**Tests.** `BackupAfterOldDiskTest.MergedTombstonesPreserveABackupWithoutAMarker` and `.AnInterruptedPreservationIsRepeated` fail without
the fix. `.ALostCircuitVersionKeepsABackupWithoutAMarker` fails if a circuit may leave such a backup as a refused write.
