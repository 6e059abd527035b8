# An unreadable `member-names` let a restart omit the promoted spare

**Found by** a tester of the operator's procedures (promises P1 and G2, with one old disk). 0.5.0 has it too.

**How it showed.** A spare replaced c, and ten jobs were accepted on it and b. After a power loss b had a disk from before the replacement, a could not open its intact `member-names`, and the spare booted last.
a, b and c restarted without the jobs, in 2 of 2 runs.

**Cause.** Any failed read of that file counted as its absence, so a used the topology's names. All three of those responded, and nobody asked the spare.

**Fix.** The rule for [an unreadable log](stalled-disk-counts-as-empty.md) holds for the names too. The node counts as down, claims no history and repeats the read. It replaces the file only with the names of a cluster that has a quorum.

**Two regressions,** which a second tester found before the release. A promoted spare with unreadable names took itself for a spare, and never published a token. And a log that counted as corrupt still counted as a faulty disk,
so no sole voter started beside an unwritable one. `SpareTest.APromotedSpareWithUnreadableNamesDoesNotPreventARestart` and `SupervisorTest.ANodeWithAnUnreadableLogJoinsASoleVoterBesideAnUnwritableDisk` cover them.
A third had no automated test: repeated reads of a bad sector that takes 7 s kept the disk stalled, so the node never stored new names. It now repeats the read only while there is no quorum.

**Cost.** Three nodes do not restart after a power loss while that file is unreadable. After 30 s of I/O errors the disk counts as corrupt.

**Tests.** `SpareTest.UnreadableNamesBesideAnOldDiskDoNotHideTheSpare`, which fails with the earlier program, and `.ANodeWithUnreadableNamesRejoinsAQuorum`.
