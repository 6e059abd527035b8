# After one lost and one old disk, a backup erased the only copy of results

**Found by** an independent test of the operator's tools, as a lead, and then shown on the real programs.

**How it showed.** One store was down while 30 jobs ran and were backed up. A second lost its disk, and the third returned to a
copy from before the jobs. That exceeds the assumption of one bad disk per group, so the cluster loses the jobs, and the next backup
is refused. After the tenant had deleted a later job and its submission window had passed, a backup succeeded and dropped all 30.
A snapshot of all store and metadata disks had the same effect.

**Cause.** Merged tombstones cover unused names, and the lost names look unused. A backup distrusts tombstones after
[two lost disks](bug-backup-after-two-lost-disks.md), but an old disk has the group's history, so no loss is counted. Any other lost
object, such as a plan or an audit block that has not expired, still caused the refusal.

**Fix.** Each backup writes a marker, an object with a random name, to two stores of each group. It first compares each of those
stores with its pages, so a marker is only on disks that have every object of the backup or its tombstone. Keys and results are not
compared, because a merge keeps those of a job that has a record. The next backup trusts a group's tombstones only if it finds that
marker. The stores keep the invariant:

- A catch-up copies a marker after the objects that preceded it.
- A store that is too full for records copies only a marker's name, which does not count.
- The salvage of a damaged index omits the markers.
- A restore writes the backup's marker and all earlier ones last, after the same comparison.

The marker also guards the rule that lets a [refused circuit](bug-refused-write-blocks-backup.md) leave a backup. No record refers to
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

**Open.** A disk from before the loss that is put back after the merge returns the marker, while the tombstones delete its objects. To
notice that, a store would have to record which markers it lacked at each start. And a store that has some records only as names gets
the marker if no two others have all content within 5 s, since a full group must still be backed up.

**Tests.** `BackupAfterOldDiskTest` and `BackupMarkerTest`. `BackupAfterOldDiskTest.KnownIssueANewerDiskThatReturnsAfterAMergeProvesNoDeletion`
expects the remaining failure.
