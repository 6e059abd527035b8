# Full stores end a tenant's reads and listings after 500,000 reads (F58, K27, K37)

**Found by** a tester of earlier leads, in 2 of 2 runs (promise G7).

**How it showed.** Another program left 10 MB on each store. After 500,000 reads, `job result` and `job list` gave `UNAVAILABLE`, so the tenant could not list what it had to delete.

**Cause.** Each read adds an audit event, which stays in etcd while the stores refuse it. At `kMaxRecentEventCount`, everything but deletions of jobs was refused, also calls that add no event.

**Fix.** The limit refuses only new jobs, changes of definitions and the steps of studies. Beyond it, a certificate's first read of each result part is still logged, with the detail `repetitions omitted`,
and its further reads of that part add no event. So every result that was sent is in the log (G9), and no number of repetitions ends the reads.

**What no fix can do.** G9 needs space for each distinct read, and G6 bounds etcd. After 500,000 further events, a read of yet another result is refused, because the promise that protects data wins. Listings and deletions continue.

**Rejected.** Audit blocks could use the stores' last free bytes. That only moves the limit, and takes the space that deletions need.

**Cost.** One lookup for each read, which replaces one for each request.

**Test.** `FullAuditLogTest` makes 502,000 reads. Without the fix, 499,996 succeeded. `RecentAuditEventsTest.KnownIssueAFirstReadIsRefusedAfterAMillionEvents` shows the remainder.

## K27 and K37 stay open

Both were reproduced, by `MissingContentTest.KnownIssue...` and `FullDiskTest.KnownIssue...`. No code was tried, for these reasons.

- **K27.** [A full store that restarts just after a write that omitted a peer](../store/restarted-full-store.md) lacks an object's content, and only the stopped store has it. In one history the write was refused. In the other,
  the store had space for a moment, acknowledged it under that permit, and came back with an older disk. The two reachable disks and etcd are equal in both, and a listing must have the object only in the second.
  `AnOldDiskProvesNothingAfterAWriteUnderAnEarlierPermit` is such a history. Telling them apart needs a witness of every such write, on the path of all writes.
- **K37.** A tombstone is permanent, so [no fixed allocation](../store/index-flush-without-a-free-byte.md) holds every number of deletions while another program takes each freed byte.
