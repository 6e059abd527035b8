# LOSS-3: a rebuilt cluster replaced the old cluster's backup

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster with the same addresses and tenant names replaced 73 objects with 3.

**Cause.** A cluster was identified by its stores' addresses, and a tenant by its name.

**Fix.** The index has the cluster directory's identifier. Directories of earlier releases have none, and a cluster can be
rebuilt in its old directory; the proof of deletion of [LOSS-1](backup-after-store-loss.md) refuses those.

**Cost.** One field of the index. A cluster that is restored through a new directory needs a new backup directory.

**Test.** `BackupReplacementTest.ARebuiltClusterWithTheSameTenantsKeepsTheBackup`.
