# Spares take any response for health (F53, F54)

**Found by** a tester of the storage (promise G7). Nothing is lost.

| ID | How it shows | Cause | Proposed rule |
|---|---|---|---|
| F53 | A metadata spare with a full or failed disk takes the slot of a node that is down, and never joins. That node returns as a spare, and the next restart of a member stops the cluster | `Rejoin` renames the slot before its first write to its own disk | Probe the disk before a claim |
| F54 | No spare replaces a metadata node with a failed disk, or a store with a hung one. The loss of one more machine stops the cluster | The spare's timeout starts only when the node stops responding (`supervisor_peers.cc`, `peer_follower.cc`) | Start it when the node neither serves nor makes progress |

**Fix.** A metadata spare checks its disk before a claim, and reports a failure in its status. A member's timeout runs while it has no quorum and either cannot write or keeps failing to start.
It starts again while the observer itself lacks a quorum, so that an outage evicts nobody. See [the design](../../decisions/metadata-faulty-disks.md). This covers metadata nodes, not the store of F54.

**Tests.** `test_metadata_spare_with_a_full_disk_evicts_no_healthy_node` and `test_metadata_spare_replaces_a_node_with_a_read_only_disk` were expected failures.
