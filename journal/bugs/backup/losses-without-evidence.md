# K2 and K3: losses and mixed disks that leave no evidence

**Found by** reading the limits of [snapshots](../../decisions/backup-snapshots.md) and of [the upgrade's checks](upgrade-accepts-group-of-undone-restore.md). No code changed for them.

## K2: a rollback of every disk, and two lost disks of a group

**A rollback after the shard time has caught up.** The backup is no longer refused, but the rollback is still detected. It compares its snapshot with the previous one, and audit events are numbered by the time, so a later event never replaces a lost one.
Even a rollback that only revives a deleted job is therefore reported, the earlier snapshot is kept, and a restore needs a choice. [A refusal was rejected](expiry-after-two-lost-disks.md), since later work would have no backup.
`BackupAfterOldDiskTest.ARollbackOfEveryDiskIsReportedAfterTheShardTimeHasCaughtUp` shows that.

**A job that no snapshot has: open.** Let history A copy every disk, run a job and return to the copy, and let history B only stop for as long. Afterward the disks and BACKUP are equal in both, so a backup that reported a loss in A would report one in B.
Only the hospital knows the job, and its `job result` gives `NOT_FOUND`.

If only two stores of a group are lost, etcd still counts the job in its tenant's usage. Comparing that count with the jobs [was rejected](upgrade-accepts-group-of-undone-restore.md) and not tried again: after a loss of metadata or an expired audit log, a correct cluster differs too.

**Test.** `BackupAfterOldDiskTest.KnownIssueTheLossOfAJobThatNoSnapshotHasIsNotReported`.

## K3: an upgrade from 0.4.0 or earlier with groups from both sides of a restore

**Open.** Those releases wrote nothing that links one group's disks to another's. The upgrade infers it from missing objects, and from a tenant's creation that precedes its group's disks.
Take a group without a creation time, or whose creation events have expired, and from which no object is missing. Its files are also those of a correct cluster whose tenants ran just the jobs that the group has. Refusing it would refuse every such correct cluster,
which must open. The earlier journal entry has the other signals that were considered.

Two parts are not impossible, and were not attempted. The check is skipped if no two disks of some group share an identifier, because it needs a running cluster, and that group serves only after its stamp. For the same reason mixed disks serve until the refusal, as they did under their own release.

**Test.** `test_known_issue_a_mixed_group_without_a_usable_creation_time_is_refused`. It moves the creation time back, because no archive has such disks of an undone restore.
