# W9: the upgrade accepted a group from after an undone restore if no object was missing

**Found by** the author of [the previous fix](upgrade-stamps-mixed-disks.md), as a stated limit.

**How it showed.** On b65e0cf8's archive, the operator deletes the jobs that `missing-objects.txt` lists, as the refusal advises, and the upgrade succeeds.
With group 1 from after the restore, a tenant then lacked three acknowledged jobs and had one from the undone history. With the re-added group 2, four tenants had five jobs
of their earlier namesakes.

**Cause.** Group 0 has no record of an undone restore, and the earlier fix assumed that a restored group looks like an added one.

**Fix.** A tenant's audit log is in its home group, and starts with its creation. A group that is nobody's home has only content that records name by its digest.

| Evidence in a group other than 0 | Meaning | Remedy in the refusal |
|---|---|---|
| A tenant's creation precedes that of the disks, and group 0's last restore did not fill them | Another restore did | Put back the right directories |
| A tenant was created twice, and has jobs from before the second time | The group was added in the undone history, and added again | Delete what `inherited-jobs.txt` lists |

The first check precedes that for missing objects, so the operator is no longer advised to delete jobs whose results are on the right disks.

| Rejected | Why |
|---|---|
| etcd's `archived_audit_sequence` must be an event in the group | It needs no clock, but the running cluster overwrites it, so a repeated command would pass |
| Any object that is older than the disks | A group that replaces lost disks receives earlier jobs and events from etcd |
| The tenant's usage must equal the sum over its jobs | A loss of metadata or an expired audit log breaks that in a correct cluster |

**Limits.** The first check compares a coordinator's clock with a store's. If the store's was ahead by more than the time from the group's start to its first tenant, a correct cluster is refused, and
the refusal names the way out: a backup and its restore. Disks from before b65e0cf8 have no creation time, and a creation's event can have expired. Only missing objects reveal those mixtures.

**Tests.** `test_a_group_from_after_the_restore_is_refused_if_no_object_is_missing`, and the second refusal in `test_jobs_that_have_reappeared_stop_the_upgrade_until_they_are_deleted`. Both failed without the fix.

## The refusal after a clock that was ahead

**Open.** A group whose stores' clock was ahead by some time has the same creation time, relative to its tenants' events, as one that a restore filled that much later. Release 0.4.0 recorded a restore only in group 0, which the undoing replaces, and left no lasting trace in the cluster directory.

We tried to require a second sign that needs no clock: that the usage in etcd differs from the jobs in the group's audit log. As the only sign it refuses correct clusters, but beside the clock it would not. Both cases were measured on b65e0cf8's archive:

| Group 1 | Jobs, records and result bytes in etcd | `submit_job` events, and all events, in the group |
|---|---|---|
| Correct, with a clock that was ahead | 6, 240, 22,680 | 6, 17 |
| From after the undone restore | 6, 240, 22,680 | 6, 17 |

So that sign accepts the mixture of our own archive. It does so whenever a hospital has submitted its lost batches again, as the manual tells it to. The refusal stays, since it loses nothing and has a remedy.

**Test.** `test_known_issue_a_group_whose_clock_was_ahead_is_upgraded`.
