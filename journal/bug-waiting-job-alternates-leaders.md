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

**Open: a standby at 500 kbit/s does not take over for the only large worker.** Permitting the attempt fixed that, also on the real programs,
but brought back the first bug there: 7 terms in 100 s, and batches of 28 s for every tenant. The simulator did not show this, and why the
hold-down failed is not known; the fix above may have cleared it when a worker detached. `SlowLinkTest.KnownIssueASlowStandbyTakesOverForALargeWorkerOnce` expects the failure.
