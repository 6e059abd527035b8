# A leader that was cut off from its only usable worker or gateway stayed

**Found by** an independent test of the servers (promise G7).

**How it showed.** The leader was cut off from one of two workers, and the other was drained, too small for the job, or
cut off from the stores. No job ran for 90 s or more, although the standby reached every node. Two gateways showed the same.

**Cause.** The standby compared the peers that connected to it with all that were attached to the leader.

**Fix.** The leader also publishes how many of its peers are unusable, and whether a job fits no active worker. Gateways
tell it when a store group does not respond. In the tester's four cases, a job now succeeds within 4 s of its submission.

**Cost.** The standby cannot tell whether the peers that connect to it are any better, so a handover can be needless. If
it then reaches fewer peers than a leader that still runs some jobs, it tries again after 10 minutes, or
[once its cut is repaired](large-worker-handover-gaps.md).

**Test.** The four `LeadershipTest.ALeaderWithOnly...` tests, and `AStandbyWithoutGatewaysTakesOverForALargeWorkerOnlyOnce`.

## Regression: unusable gateways made the lead alternate

**Found by** a review of this fix. The leader's only gateway lacked a store group. If the standby's gateway did too, or the standby was
cut off from all workers, the simulator had 13 new terms in 300 s.

**Fix.** A coordinator that gives way without having had a usable gateway ignores those that it took over for, during 10 minutes. One
that reached no worker waits until a worker reaches it.

**Cost.** If only an ignored gateway recovers, the takeover can wait for those 10 minutes.

**Test.** `UnusableGatewayTest`, of which two cases fail without the fix.
