# A slow metadata voter yields to a node that cannot join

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

**The remainder.** With device flushes of 0.2 s the voter still yielded. The two nodes finished 2 jobs in about 30 s before c started, and none afterwards: each plan started a and c, which cannot reach each other.
The supervisors' links say nothing about the peer port. A voter that never yields to a failing node would bring back F51 for a node whose start failed because of that voter.

While some node lacks a quorum, each supervisor now connects to the others' peer ports once a second, and publishes those that it cannot reach in `blocked_peer_names`. A voter does not yield to a node that is blocked from another, in either direction.
In 1 of 8 runs the voter still stopped, because it had had no quorum for 12 s and was between two elections. Neither voter now stops for that reason beside such a link.
A stopped etcd refuses connections, so a firewall that resets only those to the stopped node is not detected. Nodes of 0.5.0 publish nothing.

**Tests.** `test_very_slow_voter_does_not_yield_to_a_node_that_cannot_join` fails without the probe. The three cases of `MemberHealthTest` were run only with the fixes.
