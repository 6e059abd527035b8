# An empty metadata node did not restart beside two that are cut off from each other

**Found by** a tester of [restarts beside a cut link](restart-beside-cut-metadata-link.md), as a lead (promise G7). Nothing is lost.

**Cause.** The only plan started both logs, whose nodes cannot form a quorum. One of them started alone only if the other's disk was faulty.

**Fix.** It also starts alone if the other has failed to start, adds no entry, and [does not reach it](slow-voter-yields-to-failing-node.md). The empty node then joins it.
The choice depends on probes that two supervisors may see differently. That is safe, because each of the two confirms the other's token after it has withdrawn its own, and neither is a quorum alone.

**Tests.** `test_empty_metadata_node_restarts_while_its_peers_are_cut_off_from_each_other`, which fails with the earlier program, and `RestartPlanTest.StartsOneVoterIfItsOnlyPartnerFailsAndDoesNotReachIt`.
