# A job that waited for a large worker made the lead alternate

**Found by** an independent test of [the handover for usable peers](bug-leader-counts-unusable-peers.md), which caused it (promises G7 and A3).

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

**A standby at 500 kbit/s did not take over for the only large worker.** Merely permitting the attempt brought back the first bug on
the real programs: 7 terms in 100 s. A term on such a link often ends with a late commit, and only a handover set the hold-down.

The standby now makes the attempt, and any end of its term sets the hold-down, unless it had more workers than its predecessor and
lacked no large one. The predecessor does not take the lead back for its link until another worker reaches it. A leader on a slow link
asks each worker in turn for a link report, so that this happens. The [fixes for congested links](bug-cut-off-coordinator-wins-elections.md)
keep the slow term alive.

In the tester's scripts, the large job succeeds after 12 to 15 s, and a job that waits for a drained worker causes 2 terms in 70 s.

A search ran 400 seeds of the simulator, each with three successive random pairs of a slow coordinator and a cut. Jobs failed in 139 of
the 1,200 periods without these fixes, and in 3 with them, for [other reasons](bug-large-worker-handover-gaps.md#later-gaps).

**Cost.** A needless attempt delayed the other tenant's batch by 7 s, which can recur every 10 minutes.

**Test.** The two `SlowLinkTest.ASlowStandby...` tests.
