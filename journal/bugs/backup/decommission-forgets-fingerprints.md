# A shard's decommissioning forgot retired SEAL secrets

**Found by** a tester of the operator's tools, at 0.5.0.

**How it showed.** A tenant imported and replaced a SEAL secret on a shard that was added after the backup and then decommissioned. After a restore, a second host imported the retired secret again.

**Cause.** Only the committing coordinator archives a fingerprint, and a decommissioning saved only the ledger. The remaining logs had the backup's identifiers, so they also counted as complete.

**Fix.** A decommissioning gives the removed coordinators' fingerprints to one of the main shard, or fails. In a local cluster it first starts those that are stopped. The ledger's later generation
[now shows that the logs are incomplete](rollback-of-every-copy.md), so the restore reads the fingerprints of every tenant.

**Cost.** One new call, which a main shard of 0.5.0 refuses: a shard that has fingerprints can be removed only after the upgrade.

**Test.** `RemovedShardTest.ItsFingerprintsPassToTheMainShard`, which failed with the programs of 0.5.0.
