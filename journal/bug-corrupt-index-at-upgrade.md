# A flipped index bit at the upgrade set a store's data aside

**Found by** an independent test of the stores. A store that was 60% full copied its data again until its disk was full.

**Cause.** The upgrade derives the history from the cursors and the log. A corrupt table failed the open before that, and a salvaged
index has neither.

**Fix.** Before the salvage, a disk without a history records one from whichever of the two is intact. That costs one more open of
the index. A database that does not open at all still gives no history.

**Test.** `RecoveryTest.ACorruptTableAtTheUpgradeIsRepairedInPlace`.
