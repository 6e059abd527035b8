# Two coordinators exchanged the lead for 30 s, and neither served

**Open. Seen once**, in a full run of the tests at bf66ec01, at a load average of about 190 on 32 cores.

**How it showed.** `test_leader_on_a_slow_link_runs_jobs_if_the_standby_lacks_workers` failed with `UNAVAILABLE`. The leader has a link of 0.5 Mbit/s, and the standby reaches no worker.

**What the logs show.** The standby took over during a 6 s pause of the leader's progress, and resigned 15 s later at the other's request. The slow coordinator won epoch 3 but never started its term, and 16 s later the one without workers
had epoch 4. So the slow one probably could not load the shard before it counted as silent. That cause is inferred.

**Tried.** 17 runs of that test passed at loads of 130 to 170, and so did 16 runs of 0.5.0 beside them. That neither shows nor excludes a regression from the standby's new idle connections. The test is unchanged.
