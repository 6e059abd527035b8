# A restarted full store could not prove that a write was refused

**Found by** the author of [the first proof](refused-write-and-stopped-store.md), as a known issue.

**How it showed.** Two full stores, B and C, refused writes that A kept. B restarted while still full, and A then crashed. Listings and backups got `UNAVAILABLE`, and no spare was promoted.

**Cause.** B's proof that it never acknowledged a name ended with its process, because its disk may be an old copy. The earlier entries concluded that nobody can know the difference.
That was wrong since [the in-sync set](../../decisions/in-sync-set.md): a write counts on two stores only under a permit, and each permit leaves a random identifier in etcd, which no old store disk reverts.

**Fix.** A store that lacks space or content keeps a checkpoint. While it reaches both peers, it reads the identifiers of their last grants, drops its permits, and stores the identifiers
with the log position from which its proof holds. It repeats that within a second of each change. After a restart and its catch-up, it confirms the record in etcd. If the identifiers are the same,
every write that has relied on this slot since was acknowledged by all three, so the other survivor has it. The process then inherits the proof, also for the names that it missed while it was down.

- Inputs need no permit, so they inherit nothing. Their tombstones follow within minutes.
- The checkpoint is a row of the index's cursors, so a salvage or an erasure removes it, and no format changes.
- Until it has read etcd, the store answers no question about refusals. A peer asks only once.

| Option | Objection |
|---|---|
| Trust the disk if both peers' cursors are in its log | A write in the last seconds before the crash has reached no cursor |
| Make a peer, or etcd, witness each later copy of such a name | It changes the path of writes and repairs, and a start without etcd could acknowledge unwitnessed |
| A drops its copy while both others prove the refusal | A writer can still hold A's acknowledgment, and a mistake would delete data |
| B and C keep small refused objects in a reserve | Results and keys would still block the spare |

**Limit.** A write that omits A or C in the second before B's crash, or while one of them is unreachable then, leaves no valid checkpoint. B's disk may then really lack an acknowledged
write whose only copy is on A, so the group waits for A. The same holds after a loss of the in-sync record. The proof assumes that B and C do not both have old disks. It is argued and simulated, not model-checked.

**Cost.** A full store reads the record once a second. After a checkpoint, its next write that omits a peer needs a new grant.

**Tests.** `MissingContentTest.ARestartedFullStoreProvesThatAWriteWasRefused`, the former expected failure, and `.TheProofSurvivesExclusionsAndRestartsOfBothFullStores` failed without the fix.
`.AnOldDiskDoesNotProveThatAWriteWasRefused`, `.AnOldDiskProvesNothingAfterAWriteUnderAnEarlierPermit` and `.AnOldDiskProvesNothingAboutAnInput` guard the three conditions, and each fails if its condition is removed.
`FullDiskHistoryTest` draws old disks, full disks and repeated writes. 1,500 histories lost nothing. Of its 100, ten detect a missing comparison of the grants, and one a permit that is not dropped.
In one run of the real programs on full file systems, the listings and a backup succeeded after the restart and the third store's stop.
