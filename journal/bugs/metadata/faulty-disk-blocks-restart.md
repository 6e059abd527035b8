# A metadata node with a faulty disk kept healthy ones from restarting (F50, F51, F52, F55)

**Found by** testers of the storage and of earlier leads (promise G7). Nothing is lost.

The supervisor took a peer for either healthy or absent. One that responds and cannot use its disk is neither, and did more harm than a stopped one.

| ID | Trigger | Cause | Fix |
|---|---|---|---|
| F50 | Five nodes restart, and one of the three with the most recent log has a full, read-only or hung disk | A failure of `PrepareDirectory` counted as no failed start, so every plan selected that node. On a hung disk it published no stop token | A faulty disk counts as failed starts, so the others copy its log and start without it |
| F51 | One of three nodes takes seconds for each `fsync`, and another restarts | The rejoin needs commits of the other two within 2 s. Each plan then started the same two logs | The slow voter stops, and counts as failing |
| F52 | One of five nodes is lost while it rejoins, or cannot write. Another restarts | The roster has one vacancy, and only a promotion ended it | A node proves its disk before a claim, and the leader cancels a vacancy without progress |
| F55 | A disk is a copy of another node's, and all restart | Two logs with one member identifier counted as two voters | etcd's directory names its node, and another node publishes no log from it |
| F22, its hang | Three nodes restart beside a full disk | The full node claimed the sole voter's one vacancy | As F50 and F52 |

[The design](../../decisions/metadata-faulty-disks.md) has the models, the measurements and the costs. A directory gets its node's name once this release has served from it, so a copy of one from 0.5.0 is not recognized.

**Tests.** `python/tests/test_metadata_faults.py`, whose cases were expected failures, or were seen to fail with 0.5.0. `SupervisorTest` has the copied disk, the sole voter's vacancy, and a write that only an unwritable disk has.
The fault check has `break_metadata_disks`.
