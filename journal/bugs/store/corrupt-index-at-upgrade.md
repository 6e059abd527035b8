# A flipped index bit at the upgrade set a store's data aside

**Found by** an independent test of the stores. A store that was 60% full copied its data again until its disk was full.

**Cause.** The upgrade derives the history from the cursors and the log. A corrupt table failed the open before that, and a salvaged
index has neither.

**Fix.** Before the salvage, a disk without a history records one from whichever of the two is intact. That costs one more open of
the index. If the database does not open, as without its manifest, those rows come from its table files and write-ahead logs.
A disk that has lost all of those has nothing that shows its history, and is set aside like a foreign one.

**Tests.** `RecoveryTest.ACorruptTableAtTheUpgradeIsRepairedInPlace` and `.AnIndexThatLacksFilesAtTheUpgradeIsRepairedInPlace`.
