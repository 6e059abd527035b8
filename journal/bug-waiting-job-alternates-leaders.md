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
