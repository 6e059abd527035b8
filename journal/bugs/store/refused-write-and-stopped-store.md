# A refused write on a stopped store blocked listings, backups and the spare

**Found by** an independent test of the recovery fixes.

**How it showed.** Two full stores refused job records and audit blocks, which the third kept. The operator added a group, and
the third store was then killed. `job list`, `audit list` and `cluster backup` got `UNAVAILABLE`, and no spare was promoted.
Jobs and results worked.

**Cause.** The other two have those names without content. They [treated such a name as unused](../backup/refused-write-blocks-backup.md)
only once the third had responded.

**Fix.** A store that has caught up has every name that an earlier process in its slot acknowledged. So it has never acknowledged a
name that it records later, while it lacks the content. An entry without content now has its log position, which shows that.
While one peer is unreachable, a store asks the other about each such name. If neither has acknowledged it, no quorum has, and it
counts as unused until the third returns. That is the state which the two had before anti-entropy copied the name. A candidate
accepts the same proof from both survivors.

A store that copies from those two skips the name. So content that fills an entry is now logged too. Without that, a repeated
write never reached a promoted spare that had missed it.

**Rejected.** Letting two stores decide without the proof. An acknowledged object looks the same if one store was full, and another
has since lost its copy: `MissingContentTest.AnObjectExistsWhileItsOnlyCopyIsUnreachable`.

**Open at first, and [fixed since](restarted-full-store.md).** The proof ends with the process. A store that restarts while it is still full may have an older copy of its disk, and
may have acknowledged a repetition of the write since. `.AnOldDiskDoesNotProveThatAWriteWasRefused` and
`.KnownIssueARestartedFullStoreProvesThatAWriteWasRefused` leave the two survivors in the same state, and in the first the
object is acknowledged. So they must wait for the third. Asking the third before it stops does not help: a store that crashes just before a
repetition arrives, and one that acknowledges it and returns to its previous disk, leave the same three disks. Only the writer knows the difference.

**Cost.** One field in an index entry without content, one in a scan, and one more log entry per filled name. While a peer is
down, a full store sends one request per such name, and again after 4 s if it has recorded more.

**Tests.** `MissingContentTest.ARefusedObjectOnAStoppedStoreBlocksNoListingOrSpare`, `.ARefusedObjectReturnsWithItsStore` and
`.ARepeatedWriteReachesAStoreThatSkippedItsName`, which fail without the fix.
