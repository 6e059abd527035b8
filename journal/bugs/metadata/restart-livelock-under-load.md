# K18: five metadata nodes restarted each other under load

**Found by** [the full fault check of 0.5.0](../../decisions/fault-check.md#the-full-check-of-050), at a load average of 450. After a power loss, the nodes did not all serve within 150 s.

**Not the cause.** [An unwritable disk](faulty-disk-blocks-restart.md) was suspected, but that case has none.

**Reproduction.** The failed run's logs were not kept. I ran the same case with 0.5.0, with the whole cluster and its load on one core that builds shared. It stayed within the limits, but showed what the report describes:
etcd resumed 43 times for four power losses, and four learners were stopped before they served.

**Causes.**

1. A member withdraws its stop token, rewrites its log, and only then reports that it runs. A partner that looked in between found no quorum possible and stopped, which made the others stop: 31 times in that run.
   The slower the machine, the wider the gap. With starts of different lengths the restart never ends.
2. etcd serves no request until it has caught up. A learner was stopped after 12 s, however much it had copied, and the next one began from nothing with 24 s, and then 48 s. Two nodes rejoin in turn in that case.
3. By reading: the disk's latency included the wait for the event loop, so a busy machine looked like a slow disk, and the leadership moved. A peer whose state timed out once counted as stopped.

**Fix.** A member reports that it runs from the moment it withdraws its token. A learner's timeout runs only while it writes no file. The probe measures on its own thread, and a silent peer counts as stopped only after 3 s.

| Four power losses, one run each | Resumes (12 needed) | Joins (8 needed) | Needless stops | Service probes, s |
|---|---|---|---|---|
| 0.5.0 | 43 | 12 | 35 | 18, 11, 30, 11 |
| Without the fix for learners | 12 | 14 | 4 learners | 23, 11, 16, 10 |
| All fixes | 12 | 8 | 0 | 16, 9, 22, 8 |

The other load on that core varied, so the counts say more than the times. The timeout of 150 s itself was not reproduced. One further run ended before its first restart, because a process of a paused gateway outlived its kill.

**Tests.** `test_metadata_nodes_wait_for_peers_that_are_slow_to_start` delays two nodes' starts by 2 and 4 s, and 0.5.0 does not recover. A first version delayed one node, and 0.5.0 passed whenever that one happened to start first.
`SupervisorTest.ALearnerThatKeepsWritingIsNotRestarted` covers the second cause, and `STARTING_PEER_NOT_COUNTED` in `metadata_restart.pml` the first. The third has no test.

**Cost.** A learner that receives entries but is never promoted is stopped after 384 s instead of 12 s. Five nodes with one absent can take 3 s longer to restart.
