# Stores that reached no metadata node reported no problem

**Found by** an independent test of the stores.

**How it showed.** The stores were cut off from the metadata nodes, as by a firewall that predates the [in-sync set](../../decisions/in-sync-set.md).
After 25 s all were `serving`. One store was then killed, and the cluster accepted 4 jobs in 20 s instead of 1,000. `cluster status` named only the
killed store, whose loss is tolerated.

**Cause.** Two stores may omit the third only after they have excluded it in etcd. A store reads that record every 5 s, but dropped the error.

**Fix.** A store is `degraded`, with the error, while its latest call to the metadata nodes has failed. A call repeats its attempts for 10 s, so
an election does not count. The operator thus learns of the missing link before a store is lost.

**Test.** `InSyncTest.StoreIsDegradedWhileItReachesNoMetadataNode`.
