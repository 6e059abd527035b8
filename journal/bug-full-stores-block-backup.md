# On full stores, one read or deletion makes every backup fail

**Found by** an independent test of recovery.

**How it shows.** Two stores of the only group are too full for records. After one `job result` or `job delete`, a backup fails after 60 s,
until space is freed or a group is added. The previous backup stays intact.

**Cause.** A backup waits until the coordinators have moved their audit events to the stores, which refuse the block.

**Open.** These options were considered, and none was built.

| Option | Objection |
|---|---|
| Audit blocks may use the last reserve | They grow with every read, and deletions need that space. A share of it only moves the threshold |
| The backup stops waiting for a refused block | It would succeed without a part of the audit log |
| The backup reads those events from the coordinators and stores a block of its own | Probably right. The marker's comparison and the next backup must then accept an object that no store ever had |

**Test.** `test_backup_of_full_stores_succeeds_after_a_read` expects the failure.
