# A job that waited for a large worker made the lead alternate

The rules for a handover below were replaced by the [leader choice](../../decisions/leader-choice.md).

**Found by** an independent test of [the handover for usable peers](leader-counts-unusable-peers.md), which caused it (promise G7).

**How it showed.** A job waited for a drained large worker, and the leader was cut off from a small one. With the standby at
500 kbit/s, 200 s had 13 terms, and another tenant's batches took up to 38 s. A standby that was cut off from another small worker gave 12,
and a job of 230 s was still running after 400 s, because each leader restarts it.

**Cause.** Any worker that connected to the standby justified a takeover. An attempt counted as failed only if it reached fewer peers.

**Fix.** If a coordinator gives way while it still lacks a large worker, or because of a slow link, it ignores the workers that it took
over for during 10 minutes. A standby whose link to the stores is much slower than the leader's makes no such attempt.

**Rejected** without a prototype: publishing the names of the missing large workers. A leader does not know the size of a worker that has
not attached in its term.

**Cost.** If an ignored worker becomes useful, such as after a drain, the takeover can wait for those 10 minutes.

**Test.** `LeadershipTest.AJobThatFitsNoWorkerDoesNotAlternateTheLead` fails without the fix.

## Two regressions of that fix

**Found by** an independent test of the fix.

**The third cut from the large worker caused no handover for 10 minutes.** A term that had served with that worker counted as a failed
attempt once it was cut off too. A leader now forgets its candidates when it loses a worker while it lacks no large one.
`LeadershipTest.EachRepeatedCutFromTheLargeWorkerCausesAHandover` fails without that.

**Open: a standby at 500 kbit/s does not take over for the only large worker.**
`SlowLinkTest.KnownIssueASlowStandbyTakesOverForALargeWorkerOnce` expects the failure. Two attempts have failed.

Merely permitting the takeover brought back the first bug on the real programs: 7 terms in 100 s. A term on such a link often ends
with a late commit, and only a handover set the hold-down.

In f179185, any end of the slow term set the hold-down, unless it had more workers than its predecessor and lacked no large one. The
predecessor did not take the lead back for its link until another worker reached it. In the tester's scripts, the large job succeeded
after 12 to 15 s, a job that waited for a drained worker caused 2 terms in 70 s, and a needless attempt delayed a batch by 7 s.

A search ran 400 seeds of the simulator, each with three successive random pairs of a slow coordinator and a cut. Jobs failed in 139 of
the 1,200 periods without that attempt and its accompanying fixes, and in 3 with them, for
[other reasons](large-worker-handover-gaps.md#later-gaps). It has not been repeated since.

That attempt was undone, because jobs that fit no worker then [stopped all tenants](slow-standby-repeats-handover.md) or
[left the lead on the slow link](oversized-job-leaves-slow-leader.md). The
[fixes for congested links](cut-off-coordinator-wins-elections.md) remain.
