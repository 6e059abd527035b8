# A metadata node with a faulty disk keeps healthy ones from restarting (F50, F51, F52, F55)

**Found by** testers of the storage and of earlier leads (promise G7). Nothing is lost.

The supervisor takes a peer for either healthy or absent. One that responds and cannot use its disk is neither, and does more harm than a stopped one.

| ID | Trigger | Cause | Proposed rule |
|---|---|---|---|
| F50 | Five nodes restart, and one of the three with the most recent log has a full, read-only or hung disk | A failure of `PrepareDirectory` counts as no failed start, so every plan selects that node. On a hung disk it publishes no stop token, for which `ChoosePlan` waits | Count every failed start, and plan without a node that publishes no token |
| F51 | One of three nodes takes seconds for each `fsync`, and another restarts | The rejoin needs commits of the other two within 2 s. Each plan then starts the same two logs, and a stall counts as no failed start | A plan without a stable quorum counts against its slower member |
| F52 | One of five nodes is lost while it rejoins, or cannot write. Another restarts | The roster has one vacancy, and only a promotion ends it (`ClaimSlot`) | The survivors cancel a vacancy without progress |
| F55 | A disk is a copy of another node's, and all restart | `SelectMembers` counts two logs with one member identifier as two voters | A log counts only for the node of its identifier |

**Open.** No fix was tried. Each rule changes the protocol that protects against old disks, and so needs the Spin model and the fault check. F50 may explain K18, the failed fault check of 0.5.0.
The [loss](join-erases-second-copy.md) that had the same cause is fixed.

**Tests.** The first four of `test_known_disk_issues.py` expect the failures, and pass without their triggers.
