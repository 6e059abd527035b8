# A coordinator without workers won election after election beside a slow one

**Found by** an independent test of the servers, which saw 22 terms once (promises G7 and A3).

**How it showed.** The leader's link had 500 kbit/s, and the standby was cut off from the workers. In two minutes of
batches of 128 jobs, the standby began 15 terms and the slow coordinator 4.

**Cause.** A leader that gave way campaigned again after 0.5 s, and the slow one needed longer for its takeover. If that
did win, one commit of 1.5 s cost it the lead again.

**Fix.** A coordinator that gives way twice within 5 minutes, the second time after a term under 20 s, defers its takeovers
for 3 minutes. It then replaces its own record or a silent leader only after 10 s, and a leader that resigns at once.

**Failed attempt.** Deferring only the takeover of its own record passed in the simulator, but left 11 terms in 100 s live.

**Cost.** A crash of the leader within those 3 minutes interrupts the shard for 10 s instead of 1.5 s.

**Limit.** In that run, the standby now began 4 terms in 80 s, and the batches still failed with `UNAVAILABLE`. They fill
such a link until a commit exceeds its timeout of 8 s, at which the slow leader resigns.

**Test.** `LeadershipTest.ALeaderWithoutWorkersGivesWayToAStandbyWithASlowLinkToEtcd`,
`AStandbyWithoutWorkersStopsReplacingALeaderWithSlowCommits`, and
`SlowLinkTest.AStandbyWithoutWorkersReturnsTheLeadOverASlowLinkToEtcd`, which had 62 terms in 300 s.
