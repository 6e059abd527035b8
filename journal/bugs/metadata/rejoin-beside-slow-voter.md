# Five metadata nodes stalled for minutes after two reboots beside a slow disk

**Found by** a tester of the operator's procedures (promise G7). Nothing was lost.

**How it showed.** Two nodes rebooted, one with an empty disk, while a third had device flushes of 0.2 s. No job was accepted for 108 to 156 s in 5 of 11 rounds. 0.5.0 took 21 to 46 s.

**Cause.** The node with a log began to rejoin first, which removed its voter. Of the four that remained, one was the empty node's, so every quorum needed the slow node. That yielded, and every plan started it again.

**Fix.** While a quorum of five needs a faulty disk, a stopped voter keeps its vote for up to 30 s. The empty node joins meanwhile, or the slow one yields and the others restart with that log.

| Flushes | Longest gap of each round, before | After |
|---|---|---|
| 0.2 s | 21, 105, 26 and 20 s | 14, 12, 11, 18, 14, 23, 7 and 12 s |
| 0.1 s | 3 to 6 s, as the tester saw it | 3, 2, 3 and 2 s |

**Cost.** If both nodes have a log, the slow voter may now yield where a rejoin would have succeeded. Beside a slow voter of 0.5.0, a rejoin starts 30 s later.

**Test.** `MemberHealthTest.AQuorumOfFiveNeedsASlowVoterWhileTwoMembersAreStopped` covers the condition. The outage depends on the order of two claims, and has no test on real processes.
