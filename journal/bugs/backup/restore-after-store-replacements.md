# After two store replacements, no backup could be restored

**Found by** an independent test of the operator's tools.

**How it showed.** A spare replaced one store, which later replaced another. Backups verified, but a restore waited until
its timeout for a coordinator to lead.

**Cause.** Empty stores have the topology's membership. The coordinator adopted the backup's, and two of those three
stores refused their slots.

**Fix.** The restore writes each shard's record with the topology's memberships. That also adds a group that the record's
copy did not have yet.

**Cost.** None.

**Test.** `SpareRestoreTest.ABackupRestoresAfterTwoStoresWereReplaced`.
