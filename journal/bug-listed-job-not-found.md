# An archived job gave NOT_FOUND after only some disks were reverted

**Found by** a test that reverted some disks and once saw a listed job give `NOT_FOUND`. That run was not repeated; the two cases below
were found by reading and shown on simulated coordinators.

**How it showed.** The metadata returned to a snapshot, either together with store group 0 but not the tenant's home group, or while
group 0 did not respond. A later job was still in the archive, but gave `NOT_FOUND`.

**Cause.** A job above etcd's [greatest archived identifier](identifiers-and-collection.md) is not looked up. A takeover raises that bound
only if group 0 shows that etcd is old.

**Fix.** Every identifier from before the start of the term is looked up in the archive.

**Cost.** One quorum read for a batch that was encrypted before the leader's election. While its home group has no quorum, such a batch
gets `UNAVAILABLE`, like one with an idempotency key. `CollectionTest.AnIdentifierFromTheFutureCostsOtherAdmissionsNoRead` now creates
its second job after the election.

**Open.** A client's clock that is ahead by more than the time from the job to the election hides that job as before.
`RecoveryTest.KnownIssueATermWithLateStoresFindsAJobFromAClockThatIsAhead` expects that. By the code, so does a new leader's clock that is behind.

**Tests.** `RecoveryTest.ARestoreTogetherWithTheRecordCopiesKeepsArchivedJobsReadable` and `.ATermWithLateStoresDoesNotDenyAnArchivedJob`,
which fail without the fix.

No cost was measurable on a job's ordinary path. In three alternating runs of
`keylease bench run --scenario secure --tenants 4 --rate 3000 --warmup 8 --duration 12` on a noisy host, the servers took 163 to 239 core-ms per job at
a219cff, and 173 to 195 at 39c0162, which has this fix among others.
