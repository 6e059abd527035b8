# HANG-1: a brief port conflict left etcd down

**Found by** an independent test of the items that the journal left open.

**How it showed.** All three metadata nodes restarted while the etcd peer ports of two were in use for 5 s. No job ran
afterwards, and the status advised `recover-metadata`, although every log was intact.

**Cause.** The supervisor restarted etcd without a delay, took three exits for a damaged disk, and then withheld its log
until a quorum existed, which needed that log. The same mistake could lose data: with the conflict on the one member
that had the last write, and one old disk, the other two restarted without that write.

**Fix.** Exits are evidence, not proof, so a member always publishes a readable log, with its count of failed starts.
The delay between starts doubles up to 5 s. `PlanRestart` leaves out at most the one member that has failed most often,
only if the other two suffice, and only if another voter's log is as recent or the member's directory is suspect. That
takes seven exits while both ports can be bound and the disk has space. Failing members that a restart needs take turns,
so any passing cause ends by itself. The status names a port that is in use.

The omission of a suspect directory [could still lose a write](suspect-metadata-log-omitted.md), and was replaced.

**A regression.** With the slower suspicion, an early override chose one of two corrupt databases, as an independent test
of the fix found. It now prefers an equal log on which etcd has not failed, and refuses while a more recent one is failing
but not yet suspect (`SupervisorTest.TheOverrideNeverChoosesOneOfTwoCorruptDatabases`).

**Rejected.** Clearing the flag whenever no quorum exists ends the outage, but keeps the loss above.

**Cost.** If the only member with the last log entry has a corrupt database, a full restart takes about 11 s longer. If
its port stays in use, the restart waits for it. `MemberState` has two new fields.

**Tests.** `SupervisorTest.RestartsOnceAPortConflictOnTwoMembersEnds`, `APortConflictDoesNotDiscardTheOnlyCurrentLog`,
and two cases of `RestartPlanTest`.
