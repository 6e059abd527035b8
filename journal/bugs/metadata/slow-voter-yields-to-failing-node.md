# A slow metadata voter yields to a node that cannot join (partly fixed)

**Found by** a tester of [the handling of faulty disks](../../decisions/metadata-faulty-disks.md), which introduced it (promise G7). Nothing is lost.

**How it showed.** a and b served, b with device flushes of 0.1 s. c restarted with its etcd peer port blocked. b stopped in favor of c, a became a sole voter, and the vacancies of b and c expired in turn.
No job finished for 27 to 81 s. With 0.5.0 there was no gap.

**Cause.** `ShouldYieldVote` counted every node with a sound disk as waiting. A slow holder of a vacancy never counted as running, so its timeout stayed at 5 s, less than its join takes.

**Fix.** While a voter's disk takes less than etcd's election timeout of 500 ms, it yields only to a node that has not got as far as a start: one that has started was not held up by slow commits.
The vacancy timeout of a running holder grows whatever its disk's speed.

| Rule, in 120 s with flushes of 0.1 s, one run each | Jobs | Longest gap |
|---|---|---|
| The growing timeout, and no yield to a node with three failed starts | 45 | 49 s, because the voter yields before the third failure |
| **The same, and no yield to a node that has tried to start** | 62 | Under 8 s |

**Still open.** With device flushes of 0.2 s the voter yields. The two nodes finished 2 jobs in about 30 s before c started, and none afterwards: each plan starts a and c, which cannot reach each other, and b needs c for a restart.
The supervisors' links say nothing about the peer port. A voter that never yields to a failing node would bring back F51 for a node whose start failed because of that voter. A probe of the peer port is the next thing to try.

**Tests.** `MemberHealthTest.ASlowVoterThatServesDoesNotYieldToAFailingNode` and `.TheVacancyTimeoutOfASlowHolderGrows`, which were run only with the fix.
The open part is `test_very_slow_voter_does_not_yield_to_a_node_that_cannot_join` in `python/tests/test_known_metadata_issues.py`.
