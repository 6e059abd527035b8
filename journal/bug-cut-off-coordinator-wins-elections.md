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

**Still open.** In that run, the standby now began 4 terms in 80 s, and the batches still failed with `UNAVAILABLE`. They fill
such a link until a commit exceeds its timeout of 8 s, at which the slow leader resigns.
`test_leader_on_a_slow_link_runs_jobs_if_the_standby_lacks_workers` is an expected failure.

An attempt kept inputs and results off the coordinator in a term that began on a slow link or soon after a lost one. One of four
batches still failed, the others took 35 to 50 s, and the lead changed about as often, so it was dropped. By calculation, the probes
alone saturate the link: with three workers and two gateways they need about 1.2 Mbit/s. A fix must also reduce those, and the
handovers depend on them.

**Test.** `LeadershipTest.ALeaderWithoutWorkersGivesWayToAStandbyWithASlowLinkToEtcd`,
`AStandbyWithoutWorkersStopsReplacingALeaderWithSlowCommits`, and
`SlowLinkTest.AStandbyWithoutWorkersReturnsTheLeadOverASlowLinkToEtcd`, which had 62 terms in 300 s.

## Regression: a deferred takeover with packet loss

An independent test of this fix dropped 35% of the packets from etcd to a deferring standby, and killed the leader. The takeover took
38 to 181 s instead of 4 s, because each failed poll restarted the 10 s. They now count from the record's last change, and only the
last 1.5 s need uninterrupted polls. `LeadershipTest.FailedPollsDoNotRestartADeferredTakeover` fails without that.
