# One rotation on a shard that was added and removed cost every tenant its keys

**Found by** a tester of the fixes. It is a regression of the [check for rolled-back logs](rollback-of-every-copy.md).

**How it showed.** After a backup, a shard was added, a tenant moved there and rotated its keys, and the shard was decommissioned. The restore named every tenant as needing keys. Release 0.5.0 names only the one that rotated.

**Cause.** A generation that the ledger has and every log lacks counts as proof of a rolled-back disk. The decommissioning handed over the ledger and the fingerprints, but not the generation logs.

**Fix.** A decommissioning copies each removed coordinator's log to `DIR/removed-generation-logs/`, named by its SHA-256, or fails. A restore reads their generations, key restrictions and retention periods with those of the other logs.
Their identifiers do not count, so a snapshot from the shard's lifetime still has incomplete logs. If a copy is missing or corrupt, or 0.5.0 removed the shard, such a rotation costs every tenant its keys, which is the safe result.

Merging the entries into a remaining coordinator's log would also outlast a loss of DIR, but needs a new call.

**Cost.** One new file per removed coordinator, which 0.5.0 ignores.

**Test.** `LedgerRecoveryTest.ARestoreReadsTheLogsOfAShardThatWasAddedAndRemoved` failed without the fix.
