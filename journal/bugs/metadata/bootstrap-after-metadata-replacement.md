# After a spare had replaced metadata-0, `cluster init` could not create a new metadata cluster

**Found by** an independent test of the operator's tools.

**How it showed.** After the loss of the three members' disks, `init` timed out, and the nodes advised running it.

**Cause.** `init` permitted the bootstrap on the topology's first member. That node had returned as the spare, and a
spare plans no start.

**Fix.** It permits the bootstrap on the first node that reports holding a slot.

**Cost.** One status call per metadata node.

**Test.** `BootstrapTest.SucceedsWhileTheFirstNodeOfTheTopologyIsTheSpare`.
