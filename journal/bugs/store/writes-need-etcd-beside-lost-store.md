# Two stores take no writes if they cannot reach etcd (K21)

**Found by** a review of the journal, as a regression from 0.4.0 (promise G7).

**How it shows.** One store is down, and the other two cannot reach the metadata nodes. No job is accepted. The stores are [`degraded`](store-without-metadata-reports-serving.md) as soon as the link is missing.

**Cause.** Two stores may omit the third only after they have excluded it in etcd. That record lets a store [restart beside a lost one](../../decisions/in-sync-set.md).

**It stays, because a restart beside a lost store requires it.** Suppose that A and B acknowledge a write while C is down and etcd is unreachable. B is then lost, C returns, and A restarts with an old disk.
A, C and etcd now have the bytes of a history without that write, in which A must serve after copying C. So either the write waits for a record outside A and B, or every restart waits for both peers.

| `in_sync_set.pml`, with `PROPERTY=NO_WRITE_LOST` | Result |
|---|---|
| Two stores acknowledge without a record (`ANY_TWO_ACKNOWLEDGMENTS`) | The write is lost after one restart |
| They record the exclusion on their own disks (`EXCLUSION_ON_STORE_DISKS`) | The same, since the old disk forgets the record too |
| No record, and every restart copies both peers (`NEEDS_BOTH_PEERS=1`), as in 0.4.0 | Holds |

The last row stopped a group at every restart beside a lost machine, and failed 393 jobs in 45 s. That is more common than a lost store beside a firewall between two roles, of which the stores warn in advance.

**Not refuted.** The record must reach etcd, but need not go there directly. A writer that reaches etcd could relay the request, which takes a new call in gateways, workers and coordinators. That was not built.

**Test.** `test_two_stores_take_writes_without_the_metadata_nodes` expects the failure.
