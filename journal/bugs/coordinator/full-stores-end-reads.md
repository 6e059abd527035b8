# Full stores end a tenant's reads and listings after 500,000 reads (F58)

**Found by** a tester of earlier leads, in 2 of 2 runs (promise G7).

**How it shows.** Another program leaves 10 MB on each store. After 500,000 reads, `job result` and `job list` give `UNAVAILABLE`, so the tenant cannot list what it must delete.

**Cause.** Each read adds an audit event, which the stores do not take. At `kMaxRecentEventCount`, `JobMachine::ApplyOperation` refuses everything but deletions, also calls that add no event.

**Open.** No fix was tried. Only calls that add an event should be refused, and the audit log could use the stores' reserve.

**Test.** None. The limit is a constant, and 500,000 reads are too costly for the suite.
