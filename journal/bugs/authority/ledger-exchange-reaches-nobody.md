# F36: an exchange of the ledger succeeded without reaching anyone

**Found by** a review of the design.

**How it showed.** In the tests below, `cluster decommission --shard` removed a stopped coordinator that had the only copy of a deletion, and a backup lacked a coordinator's copy without a warning.

**Cause.** `ExchangeLedger` turned every failure into an empty copy.

**Fix.** Its result names each copy that it has not read, and a caller states what it requires. In a local cluster it reads the file of a coordinator that does not respond.

| Caller | Requirement |
|---|---|
| `cluster decommission --shard` | Every removed coordinator's copy has been read |
| `cluster restore`, `cluster init` | Every coordinator has responded. A restore names the unreadable files |
| `tenant revoke`, `tenant delete`, `catalog withdraw` | One coordinator has saved the entry |
| `cluster backup` | None, because a stopped standby must not stop backups. It names the unread copies, and adds the facts of every tenant's record itself |

**Cost.** On several hosts, a shard with a lost coordinator can be removed only after that node has been replaced or taken out of the topology.

**Tests.** `LedgerDecommissionTest.ARemovedCoordinatorsCopyIsReadFirst` and `LedgerRecoveryTest.ABackupNamesTheCoordinatorsWhoseCopyItLacks`. Both failed on 0.5.0.
