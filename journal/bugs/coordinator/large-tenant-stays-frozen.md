# A tenant with too many records stayed frozen in its move

**Found by** an independent test of execution, by reading. It was reproduced in the simulator only.

**How it showed.** With 560 MB of job records, the move never ended, and the tenant had no service.

**Cause.** An export is one request, a frame holds at most 512 MiB, and a freeze cannot be undone. It takes millions of
open parts, or about 250,000 finished jobs that wait for their store group.

**Fix.** A move does not start while the tenant has more than 128 MiB of unarchived records. It returns `UNAVAILABLE`, and
the tenant stays in service. The records leave etcd seconds after their jobs end.

**Rejected.** An export in pages needs a staging state in the target, and a new model of the move.

**Cost.** A tenant with 128 to 512 MiB now waits for its move too.

**Test.** `TenantMoveTest.ATenantWhoseRecordsAreTooLargeToMoveStaysInService`.

## A related lead: a worker's report is never split

That is so, but by calculation it cannot reach the limit of 64 MiB. A report grows only while the previous message is
being written. It has one entry of under 100 bytes per changed key, and one result per dispatched task. A result carries
up to 32 KiB only if its input travelled with the task, which at most a few hundred open jobs do. An oversized message
would only close the link, and the worker would attach again without it.
