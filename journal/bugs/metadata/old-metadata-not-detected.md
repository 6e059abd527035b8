# Three old metadata disks went unnoticed, and acknowledged results were deleted

**Found by** an independent test of the operator's tools.

**How it showed.** All three metadata disks returned to a snapshot, which the metadata nodes cannot detect.

- If the stores started after the coordinators, and no leader had changed since the snapshot, the result of a job that
  was open in it was deleted. Later jobs and tenants vanished, and a retired generation returned.
- If the snapshot was less than 10 s old, an acknowledged generation was undone and an archived job gave `NOT_FOUND`,
  even with running stores.

**Cause.** A takeover [reconciles](../../decisions/metadata-restore.md) only if the stores' copy of the cell record is later than etcd's.
The comparison after a takeover without stores used only the epoch, and meanwhile the term advanced etcd's cell time. The
copy changed every 10 s, whatever else had reached the stores.

**Fix.** Both comparisons use one function. A term commits no later cell time until it has compared. A tenant's record
counts as copied only once a later cell record is in the stores. While other records change, the cell is copied every 2 s,
which is below the archival delay of 4 s.

**Rejected.** Making the archival wait for the cell's copy, which is exact. It would stop the archival of every group
while group 0 is unavailable.

**Limits.** Until the stores respond, such a term answers from the old records. If group 0 is over 2 s slower than a
tenant's home group, a job can be archived before the cell's copy shows it.

**Cost.** One more small commit and copy per change of tenants, in parallel with theirs, and one every 2 s under load.
Terms that never reach group 0 do not count toward retention periods.

**Tests.** `RecoveryTest.AnUnreportedRestoreOfTheSameEpochSurvivesTermsWithoutStores`,
`.AnUnreportedRestoreKeepsTheLastAcknowledgedGeneration` and `.AnUnreportedRestoreKeepsTheLastArchivedJob`, which fail
without the fix.

## An old record won by its revision

**Found by** a second independent test of the stores. Group 0 started late, and tenants of group 1 ran 20 jobs meanwhile.
They lost a circuit that had been acknowledged before the metadata returned to its snapshot.

**Cause.** The reconciliation kept whichever of the record and its copy had the greater revision. A term that has not
compared yet raises the old record's revision with each job. In the other direction, a copy with a greater revision
undid the revocations, circuits and tenant deletions that such a term had acknowledged.

**Fix.** `MergeTenantRecords` merges the two by counters that jobs do not change. Keys and circuits come from the version
with the later generation or circuit revision, plus the circuit names that only the other has. Settings come from the
version that has a request which the other lacks. Revocations, restrictions, overflow groups and a deletion are kept
from both, and each secret keeps the greater of its used fractions. No format changes.

**Rejected.** Comparing with the revision before the first such term needs a new record, and still drops that term's own
changes. Refusing changes until group 0 responds would stop revocations while the stores are down.

**Limits.** Usage counts come from one version.

**Tests.** `RecoveryTest.AnOldRecordWithAGreaterRevisionDoesNotUndoLaterChanges`,
`.ACopyWithAGreaterRevisionDoesNotUndoTheChangesOfATermWithoutStores` and
`.ACopyDoesNotUndoTheTenantDeletionOfATermWithoutStores`, which fail without the fix.

## Both versions had changed

**Found by** the analysis of that merge, and reproduced on a real cluster. A weight was set after the snapshot, and a quota
before group 0 responded. Both commands succeeded, and the weight was lost.

**Cause.** Two versions without their common ancestor cannot show a conflict's order. The search for the same mistake
found more that a term acknowledged before its comparison:

| Change before the comparison | What was lost |
|---|---|
| A circuit's replacement or deletion, or a new generation | The other version's changes of circuits |
| `tenant create` of a tenant that followed the snapshot | Its settings, and with shards the path to its record |
| `tenant revoke` of such a tenant, which took `NOT_FOUND` for success, or of one that had moved | The revocation |
| Several revocations | A prepared generation, because the revision broke the tie |
| A drain or a new store group | That change, because the cell's copy replaces the record |

**Fix.** Until the comparison, such changes, moves and new certificates get `UNAVAILABLE`, and so does every call for an
unknown tenant. Jobs, revocations and a tenant's deletion still apply, because they merge. With several shards the last two
take effect but get `UNAVAILABLE`, since the tenant may have moved. The record's new `compared_revision` breaks the tie, and
such a term does not raise it.

**Rejected.** A version per setting and circuit would keep changes available, but cannot merge two generations, catalog
versions or shards of one tenant.

**Cost.** If a leader is elected while group 0 has no quorum, those calls fail until it has one, even with current
metadata. That includes the first run of a circuit file, and `keys generate --immediate`, which used to stop the old
generation although it could not finish. Progress was never promised without two stores of each group. A leader that has
compared once is not affected.

**Tests.** The ten tests of `RecoveryTest` and `ShardedRecoveryTest` with `LateStores` in their names, which fail without
the fix. `.ACopyWithAGreaterRevision...` now lets the stores respond before its circuit and weight are acknowledged.
