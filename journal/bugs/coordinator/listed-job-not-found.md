# An archived job gave NOT_FOUND after only some disks were reverted

**Found by** a test that reverted some disks and once saw a listed job give `NOT_FOUND`. That run was not repeated; the two cases below
were found by reading and shown on simulated coordinators.

**How it showed.** The metadata returned to a snapshot, either together with store group 0 but not the tenant's home group, or while
group 0 did not respond. A later job was still in the archive, but gave `NOT_FOUND`.

**Cause.** A job above etcd's [greatest archived identifier](../../decisions/identifiers-and-collection.md) is not looked up. A takeover raises that bound
only if group 0 shows that etcd is old.

**First fix.** Every identifier from before the start of the term was looked up in the archive. That trusted clocks, on which no promise may depend.
On the real programs, four jobs from a client whose clock was 2 hours ahead were listed, gave `NOT_FOUND`, and ran again when resubmitted.

**Fix.** At a tenant's first request in a term, the leader scans the ranges of the archive that etcd claims are empty. Every identifier is
looked up until that scan is complete, and afterwards also those in the range of the records and tombstones that it found. The four jobs
then keep their state, and a resubmission returns them.

**Rejected** without a prototype: a lookup for reads only. A resubmission would still run the job again, or revive a deleted one.

**Cost.** One or two scans per tenant and term, which are normally empty. Until then, an admission gets `UNAVAILABLE` while a group
with the tenant's records has no quorum; a new leader already needed one of them for the plan.
`CollectionTest.AnIdentifierFromTheFutureCostsOtherAdmissionsNoRead` now counts the reads from the term's second job on.

**Not a bug.** If a job's result was in the reverted group and its record in another, the job stays `succeeded` and reading its result fails.
All three disks of a group are then old, which is beyond the [assumptions](../../../docs/guarantees.md).

**Tests.** `RecoveryTest.ARestoreTogetherWithTheRecordCopiesKeepsArchivedJobsReadable` and `.ATermWithLateStoresDoesNotDenyAnArchivedJob`
fail without either fix. `.ATermWithLateStoresFindsAJobFromAClockThatIsAhead` and
`.ARestoreTogetherWithTheRecordCopiesKeepsIdentifiersFromTheFutureInUse` fail with only the first.
