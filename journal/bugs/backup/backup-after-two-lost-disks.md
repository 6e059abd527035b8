# After two lost store disks, a backup erased the only copy of a result

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md).

**Found by** an independent test of the operator's tools.

**How it showed.** One store was down while a job ran and was backed up. The other two then lost their disks. The next
backup was refused, but one after a deletion and the submission window succeeded, and dropped that job's result.

**Cause.** The [proof of a deletion](backup-after-store-loss.md#merged-tombstones-passed-as-proof) relied on an
unbroken history, and the surviving store had passed its history on, although it had missed writes.

**Fix.** An empty store that takes the history of a single disk raises a count in it. Tombstones are no proof if the count
has risen since the previous backup. The store first polls its peers again, because during a group's creation an outdated
state of one peer looks like such a loss.

**Rejected.** A random marker per loss. Two empty stores could choose different ones, and later backups would then depend
on which stores respond first.

**Limits.** One lost disk together with one old disk leaves no trace in the history, and needs
[a marker](backup-after-lost-and-old-disk.md). Both cases exceed the assumption of one bad disk.

**Cost.** One field in the history. After such a loss, a real deletion is refused too, until a backup goes to an empty
directory.

**Test.** `BackupReplacementTest.TombstonesThatFollowALossOfTwoDisksProveNoDeletion`, which fails without the fix.
