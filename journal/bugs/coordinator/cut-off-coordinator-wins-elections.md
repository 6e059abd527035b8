# A coordinator without workers won election after election beside a slow one

**Found by** an independent test of the servers, which saw 22 terms once (promise G7).

**How it showed.** The leader's link had 500 kbit/s, and the standby was cut off from the workers. In two minutes of
batches of 128 jobs, the standby began 15 terms and the slow coordinator 4.

**Cause.** A leader that gave way campaigned again after 0.5 s, and the slow one needed longer for its takeover. If that
did win, one commit of 1.5 s cost it the lead again.

**Fix.** A coordinator that gives way twice within 5 minutes, the second time after a term under 20 s, defers its takeovers
for 3 minutes. It then replaces its own record or a silent leader only after 10 s, and a leader that resigns at once.

**Failed attempt.** Deferring only the takeover of its own record passed in the simulator, but left 11 terms in 100 s live.

**Cost.** A crash of the leader within those 3 minutes interrupts the shard for 10 s instead of 1.5 s.

**Test.** `LeadershipTest.ALeaderWithoutWorkersGivesWayToAStandbyWithASlowLinkToEtcd`,
`AStandbyWithoutWorkersStopsReplacingALeaderWithSlowCommits`, and
`SlowLinkTest.AStandbyWithoutWorkersReturnsTheLeadOverASlowLinkToEtcd`, which had 62 terms in 300 s.

## Regression: a deferred takeover with packet loss

An independent test of this fix dropped 35% of the packets from etcd to a deferring standby, and killed the leader. The takeover took
38 to 181 s instead of 4 s, because each failed poll restarted the 10 s. They now count from the record's last change, and only the
last 1.5 s need uninterrupted polls. `LeadershipTest.FailedPollsDoNotRestartADeferredTakeover` fails without that.

## The slow leader's own traffic ended its terms

After the first fix, the batches still failed with `UNAVAILABLE`, because a commit exceeded its timeout of 8 s.

**Causes and fixes.** The link carries 62 kB/s. It now counts as congested while the last four echo requests each took 500 ms.

| Cause | Fix |
|---|---|
| The echo requests alone asked for 120 kB/s | On a congested link, one to a store every 8 s, and one from a peer every 4 s |
| Each attempt of a transaction was cancelled after 0.4 to 3.4 s and sent again. A commit of 55 kB needed 4.7 s, so none could finish | An attempt stays open beside the next ones. On a congested link, the second starts after 2 s |
| Batches and checkpoints grew with the delay | On a congested link, they have at most 16 KiB and about 2 KiB |
| Small inputs and results crossed the link | On a congested link, they go through the stores |
| A standby that took over after a late commit forgot its failed attempt, and requested the lead for its link again | It keeps the record unless it has reached more peers |
| A leader that gave way won the next election against the slow standby | It defers its takeovers for 5 s after every handover |

| Live, batches of 128 jobs | Result |
|---|---|
| Only without the inputs and results, an earlier attempt | One of four batches failed, and the others took 35 to 50 s |
| With fewer echo requests and open attempts too | Three batches of 19 to 40 s, but 10 terms, and one commit still timed out |
| With all but the last fix | Five batches of 15 to 35 s. There were 6 terms, the last from 32 s on, and commits then took at most 2.3 s. In five more runs, the first batch took 39 to 46 s |

**Cost.** The link counts as congested only about 20 s after the fault, and the lead changes a few times meanwhile. Three stores that
are all that slow look the same, and limit the transactions too. The comparison of the links to peers is up to seven times slower
then. If a new leader crashes just after a handover, the shard waits for up to 5 s instead of 1.5 s.

**Test.** `test_leader_on_a_slow_link_runs_jobs_if_the_standby_lacks_workers`, and
`CommitLogTest.ACheckpointLimitDividesABacklogAmongTransactions`. Each other row has a case of `SlowLinkTest` that fails without it.
