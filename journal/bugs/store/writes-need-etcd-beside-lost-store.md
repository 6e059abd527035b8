# Two stores take no writes if they cannot reach etcd (K21)

**Found by** a review of the journal, as a regression from 0.4.0 (promise G7).

**How it shows.** One store is down, and the other two cannot reach the metadata nodes. No job is accepted. The stores are [`degraded`](store-without-metadata-reports-serving.md) as soon as the link is missing.

**Cause.** Two stores may omit the third only after they have excluded it in etcd. That record lets a store [restart beside a lost one](../../decisions/in-sync-set.md).

**Open.** No fix was tried, and no search of the Spin model has shown that such a restart requires the dependency.

**Test.** `test_two_stores_take_writes_without_the_metadata_nodes` expects the failure.
