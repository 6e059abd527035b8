# Deletions that had failed were reported as done (F38, K46, K57)

**Found by** testers of the dependencies, of the operator's procedures and of the design review's leads, and by a reading of the journal.

| Case | Cause | Fix |
|---|---|---|
| A deleted tenant's results stayed on a file system without hole punching | The result of `fallocate` was ignored, as were a failed `open` and a failed removal of a segment | The store writes zeros instead. It repeats an erasure that fails, and is `degraded` meanwhile |
| A local decommissioning that was killed after it wrote the topology never erased the disks | The repetition took the names from the topology | It also erases the directories of former nodes whose `replica.json` names the group, and removes that file last. That covers what 0.5.0 has left |
| `DeleteJobs` returned `NOT_FOUND` for one job although another's deletion had failed | It returned the first error in the list | Any other error takes precedence, so the client repeats the call |
| A full index, or set-aside data, could not be purged (K46) | Only a log line said so | The store is `degraded` with the error until the purge succeeds |

**Tests.** `SegmentErasureTest`, which makes the system calls fail, `StoreGroupResizeTest.ARepeatedDecommissioningErasesTheDisksThatAKilledOneHasLeft` and
`JobDeletionTest.AnUnknownJobDoesNotHideAFailedDeletion`. Each failed without its fix.

**Cost.** Without hole punching, a deleted object in a partly used segment is read and written once more, and each start reads the unused parts of the segments.

## What stays open

**`quarantine/` (K46).** It exists only after two stores of a group have lost data, and keeps content whose index rows are gone, because that may be the last copy. Such bytes name no tenant: the same segment
results from a tenant that is deleted later and from one that is not. Objects whose rows were salvaged are erased as usual. Erasing the rest would destroy other tenants' only copies, so the store keeps it, and is now `degraded`
once any tenant is deleted, until the operator removes the directory. `TenantErasureTest.KnownIssueAQuarantineKeepsADeletedTenantUntilItIsRemoved` shows it.

**Freed blocks (K46).** No call makes a copy-on-write file system or a flash device overwrite them, so no fix was tried.

**A deletion older than the audit retention (K57).** `KnownIssueADeletionWithoutItsAuditEventKeepsItsSnapshot` deletes a job, and `ALossIsReportedAfterAMergeAndTheAuditRetention` loses one. Once the tombstones are merged
and the events have expired, both clusters have the same names and tombstones. [Other evidence](../backup/loss-hidden-by-merge-and-audit-retention.md) is wrong after old disks. So a backup either removes the only copy of a lost
result or keeps a deleted one. It keeps it, and `expire-backup` names the snapshot.
