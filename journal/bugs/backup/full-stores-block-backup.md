# On full stores, one read or deletion made every backup fail

**Found by** an independent test of recovery.

**How it showed.** Two stores of the only group were too full for records. After one `job result` or `job delete`, a backup failed after 60 s,
until space was freed or a group was added. The previous backup stayed intact.

**Cause.** A backup waited until the coordinators had moved their audit events to the stores, which refused the block.

**Fix.** The backup's flush returns the audit events and job records that the stores have refused with `DISK_FULL`, and the backup
stores them in pages marked `is_from_coordinators`. The marker's comparison skips those pages. The next backup compares audit
blocks by their events, so the names that the stores later give them do not matter. A job that no store had can be lost with the
metadata, and a merged tombstone can then cover its name. The next backup therefore drops it only with its `delete_job` event, and
otherwise preserves the previous backup. The last flush of a restore does not wait for refused audit events either.

**Rejected.**

| Option | Objection |
|---|---|
| Audit blocks may use the last reserve | They grow with every read, and deletions need that space. A share of it only moves the threshold |
| The backup stops waiting for a refused block | It would succeed without a part of the audit log |

**Cost.** New fields in `GetCell` and in a backup's pages. A shard returns at most 32 MiB of refused objects, so that the response
fits in one message. [Beyond that](backup-of-many-refused-objects.md), and with coordinators of an earlier release, the backup still waits for space.

**Tests.** `test_backup_has_the_jobs_and_audit_events_that_full_stores_refuse` replaces the expected failure.
`BackupReplacementTest.OnlyAnAuditEventProvesTheDeletionOfAnUnarchivedJob` covers the next backup.
