# Two coordinators exchanged the lead for 30 s, and neither served

**Found by** a full run of the tests at bf66ec01, at a load average of about 190 on 32 cores.

**How it showed.** `test_leader_on_a_slow_link_runs_jobs_if_the_standby_lacks_workers` failed with `UNAVAILABLE`. The leader has a link of 0.5 Mbit/s, and the standby reaches no worker.

**What the logs show.** The standby took over during a 6 s pause of the leader's progress, and resigned 15 s later at the other's request. The slow coordinator won epoch 3 but never started its term, and 16 s later the one without workers
had epoch 4. So the slow one probably could not load the shard before it counted as silent. That cause is inferred.

**Reproduced** by pausing the slow leader for 6 s under that test's load. In 2 of 2 runs the lead changed four times: the one without workers took over again at the next commit that was 1.5 s late.

**Cause.** A standby took over after 1.5 s without progress even if it could run no job. It deferred for only 5 s after its first handover, and for long only after a second one with a short term.

**Fix.** A standby that lacks gateways or workers waits 10 s if the leader had both at its last commit, or if it has just given way to that leader. It compares them only when the leader record changes, so a zone that takes the leader and every worker
delays no takeover.

**Cost.** If such a standby's leader fails, reads of results resume after 10 s instead of 1.5 s. No job could run in either case.

**Tests.** `SlowLinkTest.AStandbyWithoutWorkersWaitsForLateCommits`, `.AStandbyWithoutWorkersWaitsWhileItsSuccessorStartsATerm` and `.LosingEveryWorkerWithTheLeaderDoesNotDelayTheTakeover`.
