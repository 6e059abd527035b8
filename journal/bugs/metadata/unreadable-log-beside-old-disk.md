# Read errors on one metadata disk, beside an old disk, lose accepted jobs (open)

**Found by** the fixer of [the stalled disk](stalled-disk-counts-as-empty.md), as its remainder. 0.5.0 has it too. It is beyond the assumption of one bad metadata disk.

**How it shows.** A write is on a and b. The cluster stops, a returns with an old disk, and b's reads fail for 30 s. a and c resume without the write, although b's disk may recover later.

**Cause.** 30 s of `EIO` or a similar error make b the one corrupt disk, beside which G7 promises a restart. a and c have the same bytes whether or not a is old, so [no rule gives both](../../decisions/unreadable-metadata-logs.md).

**What changed.** If b's disk fails while the cluster runs, b proves that the others have all its writes, and needs no timeout. Otherwise it keeps the omitted log in `etcd-unreadable/` until it votes again, if the disk has room for two.

**Tests.** `SupervisorTest.KnownIssueLastingReadErrorsBesideAnOldDiskLoseAWrite` shows the loss. `.AnUnreadableLogThatIsSupersededDoesNotPreventARestart` and `.ASoleVoterDoesNotSupersedeALog` cover the proof.
